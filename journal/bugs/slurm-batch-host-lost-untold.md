# N13: Under Slurm, nobody told of the loss of the batch script's host

**How it showed.** In the first audit under Slurm, the machine that ran the batch script lost power. For 64 s, until the audit gave up, the terminal
was silent and `status` said `stopped`, while `squeue` said that the job ran and `status --join` said `stalled`. Slurm's default is to notice after 300 s.

**Cause.** The command that tells of stalls runs in the batch job, on one of the run's own machines. The one on the login machine only passed its
output on. [`status` had a cause of its own](status-of-an-orphaned-batch-job.md).

**Fix.** While the job runs and its log has been still for 5 s, the command on the login machine asks what `status` asks, and prints a stall that the
log lacks.

**Test.** `schedulers/test_slurm_batch_host.py`, with the host dead and frozen. Both cases told no stall without the fix (seen, with an earlier way of holding Slurm's daemons).

**Cost.** With epochs longer than 5 s, the login machine asks every agent for its heartbeat every 3 s.

**A sibling.** Ctrl-C and preemption end the agents together with the job's command, which then waited 5 s for them and told a stall of every
machine. It now waits 2 s, as a local run does. `slurm_endings::a_cancelled_run` fails without that (seen).

**The rest.** The stall was not in `events.jsonl`, whose one writer was on the lost host. The next holder of the log would tell of it minutes late, and the login machine's
command may be detached. So the agents of the first three slots do it (`agent/witness.rs`): one that has not heard the command for 5 s asks what `status` asks, and adds the stall.
The command may only be frozen, so each write to the log holds the file's lock. A command that finds a witness's line writes after it, and ends that stall before its next epoch.
`status` does not take such a line for the present state, as the machines may go on without the command.

**Its tests.** `test_its_loss_is_in_the_log`, `test_its_freeze_is_logged_with_nobody_attached_and_ended_when_it_thaws` (both seen to fail without the fix), and a unit test in `events.rs`.

**Its cost.** A lock and a look at the file's length for each write. If a command comes back and saw no stall itself, `resumed` comes only with the next epoch.
Nothing is added while a command that froze in the instant of a write holds the lock, and the terminal and `status` then tell the stall alone.

**N23, which that fix caused.** A spare took the lost host's slot and the run went on, while the log still ended in the witness's stall. A witness whose nodes run now writes `resumed` too, once `status`
would say `training`. `test_a_stall_that_a_machine_has_logged_is_ended_without_the_command` fails without that (seen).

**Tried again.** The command waited for the log's lock without end. So a witness that was frozen or lost with it, or any other program that held it, stopped the log and the run's end. It now waits 2.5 s, once,
and then writes without the lock. A witness appends, so one that thaws overwrites nothing. `test_the_log_goes_on_beside_a_holder_of_its_lock_that_is_frozen` fails without that (seen).
A file system without locks was only read about in the code: the folder's own lock refuses it first.

**Tried again,** by reading. The wait is on the writer's thread, and comes once. A witness that freezes just before it cuts off an unfinished line could still, when it thaws,
cut off what the command has written since. That takes a crash in the middle of a line and a freeze between two system calls.
If it never cut, it would either spoil a line for every reader, or leave the stall untold after each such crash. So it is left, and `events.rs` has a test that is expected to fail.

**Still open: a command that freezes with the lock.** Of 1,000 freezes at 21 epochs a second, 3 found it held. No witness can log the stall then, and a test that freezes the command may meet that.
A witness cannot go without the lock: a command that had yet to write would overwrite its line, or, if it appended, log an epoch inside the stall. `events.rs` has a test that is expected to fail.

**Both closed** by [a log without a lock](../one-writer-a-log.md).

**Tried again.** With seed 840016, `resumed` came late once and not at all once: [N31](slurm-witness-resumes-late.md).
