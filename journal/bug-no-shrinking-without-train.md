# K19: Without `train` a run never shrinks (open)

**How it shows.** With `train` detached, a machine that is lost with no spare stalls the run. The stall is told by `status`, and nothing saved is lost.

**Cause.** A plan needs the whole graph's structure and minutes of work. Only the submitter has those.

**Not fixed.** The assignment could carry a plan for one machine fewer, as an errand carries the run's own. But which machine goes decides that plan's sizes, the
survivors may need tiles that only the submitter can give, and two coordinators could make different assignments under one id. That was not built.

**Test.** `test_hindered_train.py::test_a_detached_run_shrinks`, which is expected to fail.
