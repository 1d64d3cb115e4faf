# C16: An undefined score was 0, and chose the best epoch

**Showed** in `typed/one_class_roc_auc.py`. **Cause:** a mean over no curves was divided by 1.

**Fix:** a metric is optional. ROC-AUC with one class, average precision with no positive, F1 with none true or
predicted, and R² of one vertex are absent.

**Test:** `test_an_undefined_score_is_absent_and_ends_no_run`. It fails without the fix. **Cost:** none.

**Tried again.** R² of several equal labels was still 0, as in scikit-learn, so it chose epoch 1 and ended a run with `patience`. It is now absent
unless some target has a spread; beside such a target it counts as in scikit-learn. `test_r2_of_equal_labels_is_absent_and_ends_no_run` fails
without that. `test_labels_that_are_all_equal_give_no_perfect_r2` asserted the 0, and now asserts that there is no score.

**Reviewed.** That assertion is as exact as the old one. It left the 0 of one such target beside others untested, which
`test_a_target_of_equal_labels_counts_as_zero_beside_others` now checks.
