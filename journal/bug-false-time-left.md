# The time left was over ten times too short

**Found by** the newcomer's testing.

**How it showed.** The page's was after `--from`, and that of `status` and the terminal with `recompute_every`.

**Cause.** The page timed inherited epochs by their lines, which come within a moment. The forecast knew nothing of checks.

**Fix.** The page's pace is never faster than the epochs' own seconds. The forecast adds the last check's time for each that is to come.

**Test.** `the_checks_that_are_yet_to_be_made_count` in `planner/src/forecast.rs`, and `tests/test_true_answers.py::test_epochs_that_were_logged_at_once_do_not_flatter_the_pace`
