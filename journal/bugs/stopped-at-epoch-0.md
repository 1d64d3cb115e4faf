# B8: `status --join` said `stopped` at epoch 0 if an agent died during the call

**How it showed.** `clients/status_says_stopped_at_epoch_0.py`.

**Cause.** One agent was asked for the assignment, and on failure `status` fell back on a log that was not there.

**Fix.** Several are asked, again and again for up to 3 s. With no assignment there is no answer: the fallback is gone.

**Test.** The race itself is shown only by the script. `test_answers.py::test_a_run_that_went_on_alone` shows that nothing falls back on the log.
The Python tests were run against the earlier build, and none passed.

**Cost.** None.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.
