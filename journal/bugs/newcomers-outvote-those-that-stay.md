# Newcomers outvoted the machines that stayed after a notice

**Found by** the test of tiles that leave with two neighbours, once in eight runs.

**How it showed.** Two of four machines of a detached run left with notice, one of them the coordinator's, and two empty ones joined at once. The run waited for the leavers for good.

**Cause.** A new coordinator trusts its machines to know the latest epoch if all with slots have lived through the last save, or more have than have restarted. The newcomers looked like machines that had restarted with empty disks.

**Fix.** A machine that has left with notice is not needed among those with slots.

**Test.** `empty_machines_that_join_as_the_coordinator_leaves_do_not_outvote_those_that_stay` in `crates/simulation/tests/keeping.rs`.
