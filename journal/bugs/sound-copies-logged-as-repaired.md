# Sound copies were logged as repaired

**Found by** the stress testing, and the testing of launchers.

**How it showed.** With learned embeddings, losing one machine or just resuming logged `copy_repaired` for healthy machines.

**Cause.** Taking over another's shard counted as a repair, as the record names every machine. And a new coordinator ordered repairs before it had heard all holders.

**Fix.** Only a copy that was bad or missing counts. A new coordinator waits up to 5 s for the machines that it has yet to hear, unless one has notice.

**Cost.** After an election, repairs can begin up to 5 s later.

**Test.** `a_new_coordinator_copies_nothing_that_a_machine_has_which_it_has_yet_to_hear` in `crates/protocol/tests/bounds.rs`, and `tests/test_keeping.py`.
