# A link run refused another metric, and named only its loss

**Found by** the testing of models.

**How it showed.** Resuming with `metric = "roc_auc"` was refused because `training.loss` had changed, which the user had not set.

**Cause.** The default loss follows the metric. The refusal is right, as the job now gives other weights, but neither it nor the page on resuming said why.

**Fix.** Both say so, and with the loss named the run resumes. Keeping the run's loss unasked was not built: the job's file would then no longer give the run's bits.

**Test.** `tests/oracle/test_rivals.py::test_a_run_that_names_its_loss_resumes_with_an_area_for_its_metric`.
