# K13: A kill while import swapped folders left no dataset

**Cause:** only the next import put the earlier one back. **Fix:** whoever opens a dataset that is missing does so.
**Test:** `test_a_dataset_that_a_killed_import_had_set_aside_opens`. It fails without the fix. It lays out what the kill
leaves, without NFS. **Cost:** none.

The other half has no fix. Damage to a Parquet file without checksums can give another valid file, byte for byte one
that a user could have written, just as in CSV. Files that have checksums are checked since C14.

**Tried again.** By `Dataset`, `plan` and `predict`, also through a link. `Dataset(link)` looked beside the link and not beside the
dataset. That is mended, and the test has it.
