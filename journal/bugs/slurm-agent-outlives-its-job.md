# N33: An agent of an ended Slurm job took its name back from the present job's

**How it showed.** In the audit with seed 850000 and the scenario `threads`, a host was cut off while its job was cancelled. Slurm set it down, and never ended its step.
Once the cut had healed, and again in the job after, an agent there joined as `m1` in place of the healthy one: "machine m1 restarted". Both had the same mirror. No bits were wrong.

**Cause.** Its supervisor started a new agent there, and of two with one name the later wins.

**Fix.** A supervisor in a Slurm job starts no agent again if [another job has run the run since](slurm-command-outlives-its-job.md), and Slurm says that its own is over.

**Test.** `schedulers/test_slurm_batch_host.py::test_an_agent_that_outlives_its_job_is_not_started_again`, with a real Slurm. It fails without the fix (seen).

**Cost.** One small file is read when an agent has ended. A host that reaches the other machines but not Slurm's controller cannot learn that its job is over.

**Tried again,** by reading. A supervisor gives up only on both words, the folder's and Slurm's, so a silent controller or an unreadable folder costs no agent of a live job. Nothing was found.

## Agents that had never ended

**Found by** comparing the documents: one page said that Slurm's agents end with the command, and another that they train on.

**How it showed.** The batch host died while Slurm could not reach the other hosts. Their agents trained on beside the next job's, into the same mirrors, until they tripped over each other's files.

**Fix.** A supervisor reads every 3 s which job has the run, and ends once another has taken it from its own. It needs no word from Slurm for that.
A job whose predecessor did not end in order starts no agent until that time has passed, and the old machines' [signs](cut-off-train-tells-a-stall.md#under-slurm) have ceased.

**Test.** `test_agents_that_outlive_their_job_do_not_train_beside_the_next`, which failed before.

**What failed.** Waiting only if there was a sign missed a job that Slurm started again within a second.

**Cost.** Such a job starts 4 s later.
