# Upgraded agents locked away a run whose bits had changed

**Found by** the testing of backups and upgrades.

**How it showed.** Every agent of a detached int16 run ended at its start, and advised `--from`. The epochs were only on their disks, so that failed, as did `export`.

**Cause.** The supervisor refused the whole agent, where only training is unsafe.

**Fix.** It starts the agent with its reason, and nodes that would train fail with that before they start. The run then stops and says why. `predict` no longer takes a run that has failed for one that trains.

**Test.** `tests/test_foreign_runs.py::test_an_agent_does_not_take_a_run_up_under_other_arithmetic`
