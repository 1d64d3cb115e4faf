# After an upgrade, a detached run stopped at its nodes' cap

**Found by** reading; it was a known issue.

**How it showed.** Agents of a build that needs more memory kept the old plan. Their nodes failed, and the run stopped until `stratum train` came.

**Cause.** Only that command asked whether the plan still fits.

**Fix.** The elected agent's planner asks too, and proposes a new plan for the same machines (`submit/src/elected.rs`). Planning may take longer than nodes take to fail for good, so it may also replace the plan of a run whose processes have failed.
For such a run it proposes nothing else. If no plan fits, or that machine cannot read the dataset, the run stops and says so, as before.

**Test.** `test_agents_that_have_outgrown_their_plan_train_on_with_no_train` in `tests/test_foreign_runs.py`. As an expected failure it halved the cap, which no plan could meet, and looked for `training` in the status that told of the stop.
It now takes a cap that another plan meets, waits for new epochs, and holds them to the reference.
For a while that cap was only 0.5 MB short, which is within a budget's slack. It is now 22 MB short, and without the fix the run stops.
The test also failed now and then, for it had two races. It required `status` to succeed while the agents were still starting, and counted new epochs from the log of a killed `train`, which may be behind.
