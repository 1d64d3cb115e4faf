# The page listed accuracies as ROC-AUC

**Found by** the testing of a study.

**How it showed.** After a resume with another `metric`, the table of latest epochs had the old scores under the new name.

**Cause.** That table alone did not go through `as_now`.

**Fix.** It does.

**Test.** `tests/test_true_answers.py::test_the_page_lists_no_score_under_another_metrics_name`
