# C14: Parquet checksums were ignored, and `--memory` passed in silence

**Showed** in `security/parquet_checksums_are_ignored.py` and `known/import_limits.py`. **Causes:** `parquet` was built
without `crc`; and the bytes for each vertex were held only against `ulimit -v`.

**Fix:** the feature is on. `--memory` sizes threads and buffers and is no cap, so refusing would stop large imports
that work with the default. Import says before the slow work how much it may need.

**Tests:** `test_a_parquet_page_that_fails_its_checksum_is_refused` and
`test_vertices_that_outgrow_the_memory_are_told_of`, which fail without the fix. **Cost:** a CRC of each page.
