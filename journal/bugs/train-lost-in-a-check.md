# D5: A run stopped if `train` was lost in a check

**Shown by** `known/submitter_lost_in_check.py`, `stalls/restart_during_check.py` and `clients/hang_after_crash_in_a_recheck.py`.

**Cause.** A check, and the rest before it, replaced the training assignment, and only the submitter could put that back. The next `train` took
the check for a changed job, and waited for all of the job's machines to plan anew.

**Fix.** Both are errands. Each carries the run's own assignment, which already has the next id. The coordinator's machine goes back to it after 10 s
without the issuer, and the rest follow the higher id as they always did. A new command takes the run's own assignment out of the errand. A check that is
held up, by any stall or by the disk of the run's folder, is given up for the training.

The job is kept in the assignment and not in etcd. The assignment is on every machine's disk and spreads without a quorum, and it must outlive `--new-etcd`.
Going back is always safe, so it needs no agreement. Only the coordinator's machine decides it, or one machine that was cut off would end every long check.

A sibling: an assignment that a dying command had got only to machines that then were away made the next command stop as "taken over". A command now knows
the ids of the folder's earlier ones, and outbids them. That has no test but of the ids.

**Tests.** `test_passes.py::test_the_machines_train_on_if_train_goes_in_a_check`, which fails without the fix, and the simulation's `errands.rs`.

**Cost.** An errand's assignment is twice as large. A submitter that is silent for 10 s loses the pass that is under way, and makes it again.
