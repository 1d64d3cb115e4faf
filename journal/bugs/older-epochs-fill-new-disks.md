# A run with a lower `keep_epochs` filled its new machines' disks with older epochs

**Found by** the testing of the promises' limits.

**How it showed.** A run that had kept 24 epochs of 9.5 MB went on with `keep_epochs = 2` on disks of 110 MB. The plan fitted, the machines were handed all 25, and nothing trained.

**Cause.** The plan counts what the job keeps, and the restorer handed over what the last record keeps.

**Fix.** Machines that are to train on get only what their job keeps.

**Tried again.** The testing of this fix found that `verify` missed the others until the next save. It now lets them go by the same rule (`test_verify_misses_no_epoch_that_a_lower_keep_epochs_has_let_go` in `tests/test_backup_claims.py`).

**And again.** A run that had finished, and a prediction, still handed all over, since a finished run keeps what it did. But the run's folder has those epochs, so the machines need not.
Now every command hands over only what the job keeps, and a prediction's own epoch. The others stay in the folder, where `export` finds them and the collection from real machines gives them a second copy.
The restorer, `verify` and the backup share that rule (`asked_for` in `crates/protocol/src/backup.rs`).

**Once more.** With that rule, `verify` passed a finished run that had lost every copy of an older epoch, while `export` of that epoch failed and said to see `verify`. The release had failed it.
A finished run's older epoch is now excused only if `kept/` has a good copy (`test_verify_misses_one_that_a_finished_run_has_lost` in `tests/test_backup_claims.py`).

**Not chosen.** Planning for all that the last record keeps would refuse a run that fits. Bringing the lower setting into force at once would delete epochs of a run that trains nothing.

**Tests.** `machines_get_no_more_epochs_than_their_job_keeps` in `crates/submit/src/restore.rs`, and `test_a_finished_run_with_a_lower_keep_epochs_fits_its_new_disks` in `tests/test_disks.py`.
That fails once an older epoch is on a disk that cannot hold them all. Waiting for the full disk was tried: in 1 of 17 runs `train` ended first.
