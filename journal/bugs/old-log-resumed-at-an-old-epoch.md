# N5: A submitter with an old disk told `resumed` at an old epoch

**How it showed.** The audit's `old_desk`, in [the third check](../promise-checks.md): `resumed` at 15 after 759 was announced. The machines had not gone back.

**Cause.** `resumed` carries the log's last epoch, and was told as soon as all nodes ran. It did not wait for the records that were being read from the
machines, and the log was let catch up only to where the generation had begun.

**Fix.** Before its first `resumed`, the monitor tells every epoch up to the generation's base, and up to what was saved when it found the run under way.

**Test.** `an_old_log_catches_up_before_it_says_resumed` in `protocol/tests/late_listeners.rs` failed before (seen).
An audit with two of `old_desk` and three of `power_loss` (triplets 71108) then found no old `resumed`. During a power loss it found `status` an epoch
behind an earlier answer eight times, which looks like N6. That build did not have its fix.

**Cost.** That `resumed` comes after the missed epochs, and not before them.

**The rest.** If the log ended in a stall, or one began before it had caught up, `resumed` still carried the log's last epoch: no epoch may be told inside a stall, and `resumed`
had to be the last that was told. The second rule now gives way, and only where the log may be old: that `resumed` carries the epoch that the run has reached, and the missing epochs follow it.
A log is known to be whole if it lies with the stores, or if agents remember what was reported and it has all that. A sibling: machines that had finished before a blackout start no
generation, so the log had no base to catch up to. The records that they held when first heard now count too.

`an_old_log_that_ends_in_a_stall_catches_up_before_it_says_resumed` failed before. `so_does_one_whose_machines_had_finished_before_they_lost_power` was not run without the fix.
The cost is that a reader may see `epoch_saved` for 7 to 40 after `resumed` at 40.

**Tried again.** The code was read, and nothing was found. No new fault was dealt.
