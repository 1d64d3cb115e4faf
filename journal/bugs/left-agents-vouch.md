# Agents that a run had left vouched for an old epoch

**Found by** the check of histories.

**How it showed.** After a move to another launcher, commands with `--join` gave the epoch of the move as the latest, with exit code 0.

**Cause.** The agents' last assignment was a plain order to rest.

**Fix.** It says that it is their last, and commands that have only those agents exit with 1.

**Cost.** The assignment has one more field, and commands that reach only those agents need `--epoch`.

**Test.** `tests/test_true_answers.py::test_agents_that_a_run_has_left_vouch_for_no_epoch`
