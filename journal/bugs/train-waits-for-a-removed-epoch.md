# Under Ray, train waited for an epoch that was past keeping

**How it showed.** A run went on from epoch 10 to 33 with no command attached, and lost a host. `train --new-etcd` then waited for that host, as if it had the only copy of epoch 10, and offered `--redo-lost-epochs`.

**Cause.** The start needed the last epoch of the log, which the machines had removed.

**Fix.** A later committed epoch that a machine has takes its place.

**Test.** `the_last_epoch_of_the_log_is_not_needed_once_the_machines_have_a_later_one` in `submit/restore.rs`. The wait was seen on real processes, but that test was not run without the fix.

**Cost.** None.
