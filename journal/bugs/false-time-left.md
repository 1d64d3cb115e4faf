# The time left was over ten times too short

**Found by** the newcomer's testing.

**How it showed.** The page's was after `--from`, and that of `status` and the terminal with `recompute_every`.

**Cause.** The page timed inherited epochs by their lines, which come within a moment. The forecast knew nothing of checks.

**Fix.** The page's pace is never faster than the epochs' own seconds. The forecast adds the last check's time for each that is to come.

**Test.** `the_checks_that_are_yet_to_be_made_count` in `planner/src/forecast.rs`, and `tests/test_true_answers.py::test_epochs_that_were_logged_at_once_do_not_flatter_the_pace`

**Tried again,** for the stalled seconds. While a run is stalled, `train` now notes the time in `stalls.json` twice a second, unsynced. An open stall counts up to that time, so a kill takes nothing back, and the next
`train` ends it there, so the hours in between are not added. Under Slurm a stall rightly outlasts its command, so it counts up to the present, and can still fall if the job ends with nobody to log that.
`test_stalled_seconds_do_not_go_back_when_train_is_killed` shows it.
