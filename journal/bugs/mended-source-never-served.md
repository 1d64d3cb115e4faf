# A mended dataset was never served

**Found by** the testing of import.

**How it showed.** A run stalled on a damaged dataset, which was then made again. `train` went on serving the deleted files.

**Cause.** It opened the folder once.

**Fix.** It opens the folder again at most every 2 s, and keeps the old files if the new are gone or have another fingerprint.

**Test.** `a_source_that_is_mended_with_new_files_is_served` in `crates/supply/tests/caches.rs`.
