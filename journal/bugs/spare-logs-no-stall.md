# Under Slurm, a spare that had taken over logged no stall

**Found by** the audit under Slurm, with seed 95001.

**How it showed.** The batch host lost power after the only other worker had been replaced. `status` and the terminal told the stall, and the log was silent for 26 s.

**Cause.** A machine logs a stall only if the run's folder shows that it has a slot, and under Slurm nobody wrote `placement.json`.

**Fix.** The command writes it, and so do the machines while the command is silent.

**Test.** `tests/schedulers/test_slurm_batch_host.py::test_a_spare_that_has_taken_over_logs_its_loss`, which failed before.
