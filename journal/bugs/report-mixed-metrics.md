# C17: The report showed one metric under another's name

**How it showed.** `typed/report_mixes_metrics.py`: a run was resumed with another `metric`.

**Cause.** A score did not say which metric it was.

**Fix.** Scores name their `metric`, in the log and in `Run.history`. The page and Prometheus show every epoch by the present metric, or leave it
out if that was not measured. TensorBoard's file cannot be rewritten, so a later metric gets tags of its own. An older log's single
score has no name, and is taken for the present metric's.

**Test.** `test_report_scores.py::test_a_change_of_metric_joins_no_two_metrics_in_one_curve`.
The Python tests were run against the earlier build, and none passed.

**Cost.** About 20 bytes in each evaluated record.

**Tried again.** Its script or test was run with all other fixes merged, and nothing more. It passed.
