# B2: `status` said `finished` during and after a recomputation

**Shown by** `saving/status_finished_too_early.py`, `stalls/finished_during_check.py` and `clients/status_says_finished_in_a_recheck.py`.

**Cause.** A check replaced the run's assignment with one whose `epochs` was the checked epoch, and nothing else on the machines said what the job was.

**Fix.** A pass is an errand, whose assignment carries the run's own ([D5](train-lost-in-a-check.md)). `status` reads the job and the goal from that.

**Test.** `test_passes.py::test_the_machines_train_on_if_train_goes_in_a_check`, which fails without the fix.

**Cost.** That of D5.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.
