# `export` never asked Ray's former hosts for a record

**Found by** the following of leads.

**How it showed.** Once Ray had moved all machines, it said to try again with machines that were running.

**Cause.** It needed the epoch's record before it searched for copies.

**Fix.** The search for the record goes to former hosts too.

**Test.** `tests/schedulers/test_ray_exports.py`
