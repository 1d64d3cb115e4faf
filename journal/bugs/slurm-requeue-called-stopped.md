# N70: While Slurm queued a job again, its run was called stopped (open for the log, if nobody is left to write it)

**How it showed.** In [a check](../promise-checks.md), `status` said `stopped` for 33 s and no stall was logged. A preempted job may wait for days.

**Cause.** Slurm ends a job with the same signal whether or not it will start it again, so the command logged `stopped`. And `status` went by the folder and the agents, which cannot tell the two apart.

**Fix.** `RUN/slurm/trainer.json` names the job that is to train the run. `status` asks Slurm about it when neither a command nor an agent shows how the run stands (`launcher/queue.rs`).
That also covers the siblings: a job that is suspended was `training`, one whose hosts had all lost power was `stopped` until Slurm noticed, and a new run in the queue was no run.
A command that gets the signal asks too, and logs a stall in place of `stopped`. If it is lost, the command on the login machine adds that line, as a witness does.

**Tests.** `schedulers/test_slurm_queue.py`, with a real Slurm, whose tests fail on 8c77284 (seen), and a unit test in `queue.rs`.
`test_a_preempted_job_goes_on_on_other_machines` demanded `stopped` of the queued job, and now demands `stalled`.

**Cost.** One `squeue`, for at most 3 s, in each `status` or refresh of a live report, for a Slurm run that has not finished or failed and whose agents do not answer.

**What remains.** With no command on the login machine, a job that is suspended, or ended without its script's host, leaves no process to write the log. `status` could, but it may be run by anyone
and only reads. `test_such_a_requeue_is_logged_with_nobody_attached` is expected to fail. The wait for a job's first start is not logged either, as that job may yet be refused.

**Tried again,** with a real Slurm: suspended and resumed twice with a command attached, cancelled in each wait, with no `squeue`, with one that hangs, and from a user's own script. Two things broke.
A job that was cancelled while it waited left the log in a stall that promised to go on, where it used to end in `stopped`. The command on the login machine now adds that line; with none attached, only `status` says so (`test_so_is_the_cancelling_of_a_job_that_waits`, expected to fail).
And another job of the same user that got the same id made a stopped run `stalled`. The job's name must now match too, so the run of a job that has been renamed is `stopped` while that waits.
`test_a_cancelled_wait_ends_the_log_and_the_next_job_of_that_id_is_a_stranger` fails without the first fix (seen).

The audit (threads 910001, fault 2) showed a third. A crash of the script's host took every step with it, and Slurm took the job to be running for 33 s more. `status` and the terminal told the stall, but the log did not.
The command on the login machine now logs what it tells, if no command has the folder. `test_the_login_machine_logs_the_stall_of_a_running_job_that_has_no_process_left` fails without that (seen). With none attached it stays open (`test_so_is_the_end_of_every_step`, expected to fail).

**Logged late.** No process can log in time while none runs, but whoever comes next now does.

| what the log missed | who logs it | test |
|---|---|---|
| the end of a job | the next job, as its first line, or a `train` that attaches while that waits | `test_a_requeue_that_nobody_saw_is_logged_by_whoever_comes_next` |
| the cancelling of a job that waited | the next `train`, before it submits | the same |
| a suspension | the job's command, which finds a gap on its clock and asks for the job's `SuspendTime` | `test_a_suspension_is_logged_once_it_is_over` |

Both tests failed before. A suspension had been logged only if the command happened to wake before the machines. Such a line has the time of its writing, so the count of stalled seconds lacks the wait.
