# A renewed certificate for etcd was never read

**Found by** the testing of launchers.

**How it showed.** At etcd's first restart after the old certificate had expired, the run stalled for good.

**Cause.** The client read its files once.

**Fix.** After any failed request it reads them again, and is made anew if they have changed. A key that is not the certificate's, as in the middle of a renewal, leaves the old pair in use.

**Test.** `tests/schedulers/test_own_etcd.py::test_certificates_that_are_renewed_on_disk_are_read_again`.
