# Machines with no keys for a bucket gave an error that named no cause

**Found by** reading.

**How it showed.** Only `stratum train` had the keys of the job's `backup`. Once it was detached, the run trained on and the backup fell behind. `status` told the lag, but its error spoke only of a failed `PUT` to `/latest/api/token`.

**Cause.** With no keys, the client asks for the machine's role, which is one of the documented ways of access. Its error does not say why it asks.

**Fix.** The error says that the machine has no keys. `stratum train` still does not warn of such machines before it is detached.

**Test.** `test_a_machine_with_no_keys_says_so` in `tests/test_bucket_access.py`.
