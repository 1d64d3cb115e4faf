# One file that hung ended all checks on its machine

**Found by** the testing of copies, and of leads.

**How it showed.** A read of one shard hung, and another copy then rotted for good. A local shard that hung kept a run from resuming.

**Cause.** Neither read had a limit.

**Fix.** A check that has not moved for 20 s on a disk that is otherwise sound ends as unreadable, and at most two such threads stay for a copy. A machine's own local shard is given up after 2.5 s for another's copy.

**Cost.** Up to two threads can stay blocked for each copy that hangs.

**Test.** `a_check_that_hangs_ends_as_unreadable_and_few_threads_are_left_behind` in `crates/agent/src/checks.rs`, and `test_a_run_resumes_though_a_file_of_its_latest_epoch_hangs` in `tests/test_keeping.py`, for a local shard and for a copy. With no spare, such a copy had stopped a run for 110 s, and now does for 20.
