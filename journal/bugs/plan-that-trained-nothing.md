# The page showed a plan that had trained nothing

**Found by** a lead from reading the code.

**How it showed.** `train` on a finished run with another `[cluster]` replaced `plan.json`.

**Cause.** The plan was filed whether or not there was anything to train.

**Fix.** It is filed only then, or if the machines stay and may use it later.

**Test.** `test_identity.py::test_a_finished_run_keeps_the_plan_that_trained_it`.
