# `predict` waited for ever for a machine that had left

**Found by** the check of histories.

**How it showed.** One agent of a stopped run had notice. `predict` told a stall and never ended, where `train` went on.

**Cause.** A pass never planned anew.

**Fix.** Once a machine is overdue and has no spare, the pass is planned for the others, or refused if they cannot hold it. Any other stall ends it after ten minutes.

**Cost.** A prediction no longer outlasts a stall of over ten minutes, and must then be typed again.

**Test.** `tests/test_bounded_commands.py::test_predict_does_without_a_machine_that_has_left`
