# G11: `stratum_saved_epochs_total` was wrong with `save_every`

**How it showed.** Ten epochs with `save_every = 4` counted as ten saves, not three.

**Cause.** The counter was the latest epoch's number.

**Fix.** It counts saves, and `stratum_latest_saved_epoch` has the number.

**Test.** `test_report_scores.py::test_the_count_of_saved_epochs_leaves_out_those_that_save_every_skips`.
The Python tests were run against the earlier build, and none passed.

**Cost.** None.

**Tried again.** Its script or test was run with all other fixes merged, and nothing more. It passed.
