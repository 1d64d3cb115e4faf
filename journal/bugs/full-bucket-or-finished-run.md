# A full backup stayed full if it was a bucket, or the run had finished

**Found by** the record of clients' requests, and reading.

**How it showed.** After `keep_epochs` was lowered, a bucket on a full server stayed at epoch 8 of 30, and was said not to answer. A folder never got the last epoch of a finished run.

**Cause.** [The earlier fix](full-backup-never-recovers.md) knew only a disk's errors, and a 507 was repeated as an outage. It also went by the latest record, which follows `keep_epochs` only once another epoch is saved.

**Fix.** A server's codes for a quota or a full disk count as a lack of room, and are not repeated. A full backup keeps its own last `keep_epochs`, whatever the record says, and does not copy older ones back.

**Test.** `test_so_does_a_bucket_that_has_reached_its_quota` and `test_so_does_that_of_a_run_which_has_finished` in `tests/test_full_backup.py`. A proxy gives the codes of Ceph and MinIO, and neither server was tried.
