# An unreadable shard was never restored, and hid its neighbours

**Found by** the testing of copies, and of leads.

**How it showed.** One file gave lasting errors of reading. On two machines the run never resumed, and on four an epoch counted as lost though every shard had a good copy. A machine with such errors also left on notice as if it held nothing.

**Cause.** An error of reading left the machine's whole share out, and such a machine was given no shard.

**Fix.** The readable shards count, and the unreadable one is fetched again where it lies. Until then it stays in the manifest, through additions and trims. A leaver waits while a copy that it cannot read may be needed.

**Test.** `an_unreadable_shard_is_restored_and_hides_no_other` and `a_leaver_waits_for_errors_of_reading_to_pass_if_its_copies_are_the_last` in `crates/simulation/tests/keeping.rs`.
