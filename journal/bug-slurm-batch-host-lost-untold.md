# N13: Under Slurm, nobody told of the loss of the batch script's host

**How it showed.** In the first audit under Slurm, the machine that ran the batch script lost power. For 64 s, until the audit gave up, the terminal
was silent and `status` said `stopped`, while `squeue` said that the job ran and `status --join` said `stalled`. Slurm's default is to notice after 300 s.

**Cause.** The command that tells of stalls runs in the batch job, on one of the run's own machines. The one on the login machine only passed its
output on. [`status` had a cause of its own](bug-status-of-an-orphaned-batch-job.md).

**Fix.** While the job runs and its log has been still for 5 s, the command on the login machine asks what `status` asks, and prints a stall that the
log lacks.

**Test.** `schedulers/test_slurm_batch_host.py`, with the host dead and frozen. Both cases told no stall without the fix (seen, with an earlier way of holding Slurm's daemons).

**Cost.** With epochs longer than 5 s, the login machine asks every agent for its heartbeat every 3 s.

**A sibling.** Ctrl-C and preemption end the agents together with the job's command, which then waited 5 s for them and told a stall of every
machine. It now waits 2 s, as a local run does. `slurm_endings::a_cancelled_run` fails without that (seen).

**What remains.** The stall is not in `events.jsonl`, whose one writer is on the lost host. A login machine that cannot reach the agents tells nothing.
