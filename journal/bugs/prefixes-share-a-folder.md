# Two places in a bucket shared one local folder

**Found by** a model, following a lead from reading the code, and another testing import.

**How it showed.** Imports to `ppi/v2` and `ppi-v2` uploaded each other's graph. Commands on two datasets that differed only in their names read each other's ids from the cache.

**Cause.** The staging folder's name turned `/` into `-`, and its lock ended before the copy. The cache was named by `meta.json` alone.

**Fix.** The staging name is escaped, and the copy is made from the locked hidden folder. The cache's name also covers `names.json`, so each bucket's dataset is cached once more after the upgrade.

**Cost.** Each dataset in a bucket is downloaded to the cache once more.

**Test.** `tests/test_import_buckets.py::test_like_prefixes_share_no_folder_and_others_cannot_read_it` and `test_datasets_that_differ_only_in_names_share_no_cache`
