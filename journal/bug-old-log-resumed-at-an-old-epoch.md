# N5: A submitter with an old disk told `resumed` at an old epoch

**How it showed.** The audit's `old_desk`, in [the third check](promise-checks.md): `resumed` at 15 after 759 was announced. The machines had not gone back.

**Cause.** `resumed` carries the log's last epoch, and was told as soon as all nodes ran. It did not wait for the records that were being read from the
machines, and the log was let catch up only to where the generation had begun.

**Fix.** Before its first `resumed`, the monitor tells every epoch up to the generation's base, and up to what was saved when it found the run under way.

**Test.** `an_old_log_catches_up_before_it_says_resumed` in `protocol/tests/late_listeners.rs` failed before (seen).
An audit with two of `old_desk` and three of `power_loss` (triplets 71108) then found no old `resumed`. During a power loss it found `status` an epoch
behind an earlier answer eight times, which looks like N6. That build did not have its fix.

**Cost.** That `resumed` comes after the missed epochs, and not before them.

**What remains.** If the log ends in a stall, or one begins before it has caught up, `resumed` still carries the log's last epoch. No epoch may be told inside a
stall, and `resumed` must be the last that was told, so one of those rules would have to change. That was not tried.
`an_old_log_that_ends_in_a_stall_catches_up_before_it_says_resumed` is expected to fail.
