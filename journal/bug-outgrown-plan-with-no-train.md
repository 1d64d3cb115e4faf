# After an upgrade, a detached run stopped at its nodes' cap

**Found by** reading; it was a known issue.

**How it showed.** Agents of a build that needs more memory kept the old plan. Their nodes failed, and the run stopped until `stratum train` came.

**Cause.** Only that command asked whether the plan still fits.

**Fix.** The elected agent's planner asks too, and proposes a new plan for the same machines (`submit/src/elected.rs`). Planning may take longer than nodes take to fail for good, so it may also replace the plan of a run whose processes have failed.
For such a run it proposes nothing else. If no plan fits, or that machine cannot read the dataset, the run stops and says so, as before.

**Test.** `test_agents_that_have_outgrown_their_plan_train_on_with_no_train` in `tests/test_foreign_runs.py`. As an expected failure it halved the cap, which no plan could meet, and looked for `training` in the status that told of the stop.
It now takes a cap that another plan meets, waits for new epochs, and holds them to the reference. It also passed once with 48 layers, 36,000 vertices and a cap that was 22 MB short.
