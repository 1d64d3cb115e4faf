# N100: On a host without Slurm, a run whose job waits is called stopped (open)

**How it showed.** It was found by reading the fix of N70, of which it is the rest. No epoch is at risk.

**Cause.** `status` learns from `squeue` that a job waits. Without that, or if the job has another name, it goes by the folder, where nothing runs.

**Why it is not fixed.** `status` could repeat the stall that the log ends in. But a job that is cancelled while it waits, with no command attached, leaves the same folder byte for byte,
and that run would then be `stalled` for ever, where it is now rightly `stopped`. Only Slurm can tell the two apart.

**Test.** `test_a_host_without_slurm_sees_that_the_job_waits` is expected to fail.
