# A run with a lower `keep_epochs` filled its new machines' disks with older epochs

**Found by** the testing of the promises' limits.

**How it showed.** A run that had kept 24 epochs of 9.5 MB went on with `keep_epochs = 2` on disks of 110 MB. The plan fitted, the machines were handed all 25, and nothing trained.

**Cause.** The plan counts what the job keeps, and the restorer handed over what the last record keeps.

**Fix.** Machines that are to train on get only what their job keeps.

**Tried again.** The testing of this fix found that `verify` missed the others until the next save. It now lets them go by the same rule (`test_verify_misses_no_epoch_that_a_lower_keep_epochs_has_let_go` in `tests/test_backup_claims.py`).

**Still open.** A run that has finished keeps what it did, so it and a prediction still hand all over. The plan would have to count those. No fix was tried.
`test_a_finished_run_with_a_lower_keep_epochs_fits_its_new_disks_or_is_refused` in `tests/test_disks.py` is expected to fail. The prediction has no test.
It fails once an older epoch is on a disk that cannot hold them all. Waiting for the full disk was tried: in 1 of 17 runs `train` ended first.

**Test.** `machines_that_train_on_get_no_more_epochs_than_their_job_keeps` in `crates/submit/src/restore.rs`.
