# A refused Python job replaced the run's module

**Found by** a lead from reading the code.

**How it showed.** Of two jobs that started together on one run, the refused one wrote `RUN/job/`. `to_pyg()` then gave the wrong module.

**Cause.** Any new `job.json` was taken for the acceptance of one's own job.

**Fix.** Its model, with the files that it names, and its optimizer must also be one's own.

**Test.** `test_identity.py::test_a_job_that_lost_the_race_for_a_run_leaves_no_file`.
