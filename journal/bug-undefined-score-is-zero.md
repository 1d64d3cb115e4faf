# C16: An undefined score was 0, and chose the best epoch

**Showed** in `typed/one_class_roc_auc.py`. **Cause:** a mean over no curves was divided by 1.

**Fix:** a metric is optional. ROC-AUC with one class, average precision with no positive, F1 with none true or
predicted, and R² of one vertex are absent. R² of several equal labels stays what scikit-learn gives.

**Test:** `test_an_undefined_score_is_absent_and_ends_no_run`. It fails without the fix. **Cost:** none.
