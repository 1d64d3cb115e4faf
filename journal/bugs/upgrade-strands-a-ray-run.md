# After an upgrade, nothing could reach a detached Ray run

**Found by** the testing of the operator's tools.

**How it showed.** `train` waited for ever for machines that it did not hear, and never said why.

**Cause.** It took over any actor, and those still ran agents of the earlier version.

**Fix.** An actor says which version made it. `train` ends those of another, and new ones start in the same bundles, with the same disks. Other commands say to run `train` first.

**Test.** `tests/schedulers/test_ray_notices.py::test_train_replaces_the_agents_of_another_version`.

**Cost.** The epoch under way is trained again, as after a blackout.

**Tried again.** The testing of upgrades found a run that this build refuses for its bits. `train` ended before it reached Ray, so nothing could stop the old agents, or read from them.
`train` now replaces them, stops the run and collects it before it refuses. That depends on the run's own job alone, so a mistake in the job file stops no sound run
(`test_a_run_that_only_another_version_can_train_is_stopped_and_collected`).
