# N90: A Ray run called its latest epoch lost when the first host to return had the copy but not the record

**How it showed.** `test_an_old_leave_founds_no_etcd_beside_hosts_that_may_train_on` failed on a loaded machine. After a blackout, `train` founded a new etcd and then ended
with "every copy of saved epoch 227 is lost", while two hosts that had all of it were on their way back. No epoch was harmed. Cutting the last line off that host's commit log repeats it.

**Cause.** A machine gets a copy before its record. The restorer took the copy alone for the epoch, and stopped waiting for the other hosts. When the coordinator then missed the record,
the second look did find it, but only a copy counted as a reason to start again.

**Fix.** The epoch to start from is at hand only with its record. Until then the former hosts are searched and waited for, and a record that comes from the folder starts the run again.

**Test.** `a_former_host_is_awaited_for_the_record_of_a_copy_that_is_at_hand` in `submit/restore.rs`. It fails without the fix (seen), as did the case above with a real Ray. It covers whom a round waits for, and not the new start.

**Cost.** Such a start waits until another of those hosts is back, or all are named with `--gone`.

**Tried again,** by reading, for a wait that no host could end and for endless new starts, and with the scripts of A3 and A13. Nothing was found.

**A test nearby.** `test_an_epoch_on_a_former_host_is_not_called_lost_and_the_wait_for_it_is_a_stall` now lets the last copies land before it takes them away. The old one was wrong: a copy that lands
after the loss may save a new epoch, so the run rightly goes on, and the stall never comes. With the copies taken 0 to 0.3 s before the host, three runs of four went on and one stalled.
With no wait after the host, six of six stalled. All ten ended with the reference's weights.
