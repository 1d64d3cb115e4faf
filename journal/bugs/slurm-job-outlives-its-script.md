# N14: A Slurm job with spares outlived its script, and never ended

**How it showed.** In an audit with `spares = 1`, the host of the batch script lost power. Slurm 22.05 took the host out of the job, and left the job running.
The spare took over, and the machines trained on. But the log stayed at epoch 27, the terminal still said `stalled`, and nothing was left to end the job.

**Cause.** Such a job is submitted with `--no-kill`, so that a lost machine does not requeue it. That Slurm makes no exception for the script's host.

**Fix.** A job with spares keeps a step on another host, which looks at the job's hosts every 10 s and requeues it if the script's is not among them.
The command on the login machine could not do that, as it may be gone. Leaving out `--no-kill` would have made spares useless.

**A first version broke runs.** Slurm did not end that step, whose `srun` was lost. It lived on, and requeued each later start that lacked the old host, as the audit
showed when its case was run again. The step now ends once it has requeued the job, or sees another start or none.

**Test.** `schedulers/test_slurm_batch_host.py::test_a_job_with_a_spare_is_queued_again_without_it`. It fails without the fix (seen). The audit's fault is `lose_batch_host`.

**Tried again.** With a real Slurm, the step went wrong in three ways. Each has a test in the same file, which failed before its fix (seen).

| case | what happened | now |
|---|---|---|
| `scancel`, with the step's host slow to answer Slurm | An ending job lists only the hosts that have yet to end it, so the step queued the cancelled job again. | It judges only a job that is running. |
| the last task of a job array | Its id names the whole array, so all the other tasks were ended and queued again too. | It names its own task. |
| `--no-requeue` | Slurm refused, and the job ran on with no log and no end. | It cancels the job, as Slurm would without `--no-kill`. |

It also acts only for the host that Slurm says has the script, so a `train` under `srun` or `salloc` cannot end a job whose script lives. That was not run with Slurm.
This check at first took a job for a batch job only if its `BatchFlag` was 1. Slurm makes it 2 once the script has failed with its host, so the sixth check's
Slurm run hung at its second loss. `slurm.rs` now has a unit test of the script, with that case.

**Cost.** One step, and one `squeue` every 10 s, for each job with spares. [N24](slurm-lost-host-still-listed.md) and [N30](slurm-watchdog-lost-with-script.md) are its siblings.

**Tried again.** `squeue` and `scancel` take filters from the environment, which a job inherits. With `SQUEUE_PARTITION` set to another partition the step saw no job, and never acted. Such variables are
now removed for it, and for all of Slurm's commands that Stratum runs. `test_defaults_for_squeue_and_scancel_blind_no_watchdog` failed before (seen).

**Tried again.** Losing the script's host with its neighbour was N30. In the audit, steps that asked for the same requeue together did no harm.
