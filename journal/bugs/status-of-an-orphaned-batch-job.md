# N13: `status` called a Slurm job stopped that had only lost the host of `train`

**How it showed.** The host of the batch script lost power. Until Slurm noticed, `status` said `stopped`, and `status --join` said `stalled`.

**Cause.** Slurm's machines keep their stores in the run's folder and end with the command, so a free lock was taken for a run at rest.

**Fix.** If the log has no ending, `status` asks the agents that it announced, and goes by them if any answers.

**Test.** `test_a_batch_job_that_has_lost_only_the_host_of_train_is_not_called_stopped` fails without the fix (seen). Its agents are started by hand, and not by Slurm.

**Cost.** Up to 3 s for `status` of a Slurm run that was killed, if its hosts drop the calls.

**Tried again.** The code was read and its test run, and nothing was found.
