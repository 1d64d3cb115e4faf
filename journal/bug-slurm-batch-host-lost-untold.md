# N13: Under Slurm, nobody told of the loss of the batch script's host

**How it showed.** In the first audit under Slurm, the machine that ran the batch script lost power. For 64 s, until the audit gave up, the terminal
was silent and `status` said `stopped`, while `squeue` said that the job ran and `status --join` said `stalled`. Slurm's default is to notice after 300 s.

**Cause.** The command that tells of stalls runs in the batch job, on one of the run's own machines. The one on the login machine only passed its
output on. `status` took a Slurm run whose lock was free for one whose agents had gone with it.

**Fix.** While the job runs and its log has been still for 5 s, the command on the login machine asks what `status` asks, and prints a stall that the
log lacks. `status` asks the agents of a Slurm run whose log has no ending, even if no command holds the lock.

**Test.** `schedulers/test_slurm_batch_host.py`, with the host dead and frozen. Both cases told no stall without the fix (seen, with an earlier way of holding Slurm's daemons).

**Cost.** With epochs longer than 5 s, the login machine asks every agent for its heartbeat every 3 s. `status` of a Slurm run that was killed
may wait 3 s for agents that are gone.

**What remains.** The stall is not in `events.jsonl`, whose one writer is on the lost host. A login machine that cannot reach the agents tells nothing.
