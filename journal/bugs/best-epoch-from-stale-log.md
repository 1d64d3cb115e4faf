# B10: `epoch="best"` gave another epoch on a run that went on alone

**How it showed.** `data/best_epoch_from_stale_log.py`.

**Cause.** Python and the page each looked for the best epoch in `events.jsonl`.

**Fix.** `status` gives the best epoch and its scores from the latest record, and both use that. Python refuses while the latest is in doubt.

**Test.** `test_answers.py::test_a_run_that_went_on_alone`.
The Python tests were run against the earlier build, and none passed.

**Cost.** `Run.best` runs `stratum status`, which reads two records.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.
