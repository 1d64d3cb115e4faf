# An unreadable shard was never restored, and hid its neighbours

**Found by** the testing of copies, and of leads.

**How it showed.** One file gave lasting errors of reading. On two machines the run never resumed, and on four an epoch counted as lost though every shard had a good copy. A machine with such errors also left on notice as if it held nothing.

**Cause.** An error of reading left the machine's whole share out, and such a machine was given no shard.

**Fix.** The readable shards count, and the unreadable one is fetched again where it lies. Until then it stays in the manifest, through additions and trims. A leaver waits while a copy that it cannot read may be needed.

**Cost.** A machine with a copy that it cannot read may use all of its notice.

**Test.** `an_unreadable_shard_is_restored_and_hides_no_other` and `a_leaver_waits_for_errors_of_reading_to_pass_if_its_copies_are_the_last` in `crates/simulation/tests/keeping.rs`.

The first trial on four machines looked for two that share exactly one shard. With three holders of each, any two share two, so it can no longer be set up.
`test_a_run_resumes_though_every_machine_starts_with_an_unreadable_shard` in `tests/test_keeping.py` keeps its case: no shard is on a machine that can read its whole share.
