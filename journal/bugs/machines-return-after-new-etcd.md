# D21: A machine that returned after `--new-etcd` never caught up, or took the quorum away

**How it showed.** `splits/old_disk_never_catches_up.py`, `splits/returning_machine_breaks_new_etcd.py`.

**Cause.** A commit log took only a record that began exactly at its end. And the new etcd had the old one's ports and
credentials, so a machine got a vote in it under the old assignment, and wiped its data at the new.

**Fix.** A record that spans the log's end comes next too. Members are named `HOST@CLUSTER`, and nobody takes a lease in another
cluster than its own.

**Tests.** `a_log_that_ends_at_a_skipped_epoch_catches_up` and `members_of_another_cluster_are_told_apart`. Neither was run
without the fix, and only the script strikes the race itself.

**Cost.** One more call to etcd for each new lease.
