# A label that was unknown throughout a split counted as an F1 of 0

**Found by** the testing of a whole study.

**How it showed.** A model with every known label right had a macro-F1 of 0.75.

**Cause.** The mean was over all columns.

**Fix.** The tally counts each column's known labels, and the mean is over those that have any.

**Cost.** Such scores do not compare with earlier ones, so a run whose best epoch they choose seeks it afresh.

**Test.** `tests/oracle/test_true_scores.py::test_macro_f1_skips_a_label_that_a_split_never_knows`.
