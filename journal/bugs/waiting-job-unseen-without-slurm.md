# N100: On a host without Slurm, a run whose job waited was called stopped

**How it showed.** It was found by reading the fix of N70, of which it is the rest. No epoch is at risk.

**Cause.** `status` learns from `squeue` that a job waits. Without that, or if the job had another name, it went by the folder, where nothing runs.

**What cannot be done.** `status` could repeat the stall that the log ends in. But a job that is cancelled while it waits, with no command attached, leaves the same folder byte for byte,
and that run would then be `stalled` for ever. Only Slurm can tell the two apart.

**Fix.** So the state is `unknown`, with exit code 1. Python still gets such a run's epochs. A job that was renamed is known by the folder of its log.

**Test.** `test_a_job_that_waits_is_not_called_stopped_if_renamed_or_without_slurm`.
