# K75: `status --join` knew no lag beside an attached `train`

**Found by** earlier testing; it was what [the first fix](status-of-a-backup.md) left.

**How it showed.** On a host that had never trained the job, `backup` had no epoch and the error "it is not asked".

**Cause.** That host may not call a bucket that only the machines name, and only the elected agent was asked for its word.

**Fix.** `stratum train` answers the same query. `status` asks it if the elected agent hears one. A bucket that hangs before anybody has read it still leaves the lag unknown, and `error` says so.

**Test.** `test_a_host_that_only_joins_learns_the_lag_from_an_attached_train` in `tests/test_backup_claims.py`.
