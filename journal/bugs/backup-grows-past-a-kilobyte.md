# A backup grows by just over 1 kB an epoch (open)

**Found by** the fourth record of clients' requests, in one run of 11,000 epochs of four layers. It was not repeated.

**How it shows.** The backup grew by 1,032 to 1,037 bytes an epoch, where the audit allows a run's folder and its agents 1 kB. Those grew by 691, and by 393 to 621.

**Cause.** A backup has every record twice, so that one rotten file costs no epoch.

**Why it stays.** The second copy mends a loss, and costs half a megabyte in a thousand epochs. No fix was tried.

**Test.** `test_it_grows_by_at_most_a_kilobyte_an_epoch` in `tests/test_backup_damage.py` is expected to fail.
