# D6: A check that ended unseen stopped the run once the coordinator changed

**Shown by** `stalls/check_never_ends.py`.

**Cause.** Agents killed the nodes of a finished pass, so only the coordinator's memory knew that it was done. The next one waited for new nodes that nobody started.

**Fix.** The nodes stay until the errand is over, and any coordinator learns from them that it is done.

**Test.** `a_new_coordinator_knows_that_a_pass_is_done` in the simulation's `errands.rs`, which fails without the fix.

**Cost.** A pass's nodes hold their memory while the results are fetched.
