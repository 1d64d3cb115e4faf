# An import that came too late left its reservation

**Found by** reading.

**How it showed.** Of two imports to one prefix, one finished between the other's look and its reservation. The late one was refused, and left `.import-reservation` beside the dataset.

**Cause.** Only the import that wrote the manifest removed that object.

**Fix.** An import that finds a manifest where it has reserved removes the reservation too.

**Test.** `test_an_import_that_reserves_a_prefix_too_late_leaves_nothing_there` in `tests/test_import_buckets.py`.
