# N33: An agent of an ended Slurm job took its name back from the present job's

**How it showed.** In the audit with seed 850000 and the scenario `threads`, a host was cut off while its job was cancelled. Slurm set it down, and never ended its step.
Once the cut had healed, and again in the job after, an agent there joined as `m1` in place of the healthy one: "machine m1 restarted". Both had the same mirror. No bits were wrong.

**Cause.** Its supervisor started a new agent there, and of two with one name the later wins.

**Fix.** A supervisor in a Slurm job starts no agent again if [another job has run the run since](bug-slurm-command-outlives-its-job.md), and Slurm says that its own is over.

**Test.** `schedulers/test_slurm_batch_host.py::test_an_agent_that_outlives_its_job_is_not_started_again`, with a real Slurm. It fails without the fix (seen).

**Cost.** One small file is read when an agent has ended. A host that reaches the other machines but not Slurm's controller cannot learn that its job is over.

**Tried again,** by reading. A supervisor gives up only on both words, the folder's and Slurm's, so a silent controller or an unreadable folder costs no agent of a live job. Nothing was found.
