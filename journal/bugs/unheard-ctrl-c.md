# A Ctrl-C that no machine heard passed for a stop

**Found by** the checks of histories and of promises.

**How it showed.** After a Ctrl-C in a cut, `status` said `stopped` with a rising epoch. A Ctrl-C while `train` attached said only "interrupted".

**Cause.** `status` went by the folder's assignment to rest, which no machine had. `train` had many ways out before it could stop anything.

**Fix.** `status` asks machines that lag for their own assignment, and judges by that. Whichever way `train` ends after a Ctrl-C, one place says so if no command has seen the machines stop, and Python makes that a warning.

**Test.** `tests/test_true_answers.py::test_a_ctrl_c_that_no_machine_hears_is_not_taken_for_a_stop`
