# Three more ways to lose an import's work

**Found by** a model, testing import and buckets.

**How it showed.** It was deleted after one failed read of a Parquet part, by the same command before the arrays' disk was mounted, and by a mistaken second `--share` to the same prefix.

**Cause.** Every error of a decoder counted as the source's mistake. A missing source was a new state of it. A new attempt cleared the store first, even in a bucket, where it holds no lock.

**Fix.** `source/faults.rs` tells a disk's fault from a mistake, for all readers. A missing or empty source is refused before the store is touched. Each attempt has its own plan, and in a bucket only the one that succeeds removes the others' work.

**Test.** `a_failed_read_is_not_the_files_fault` in `source/parquet_file.rs`, `tests/test_import_destinations.py::test_the_work_is_kept_while_the_source_is_out_of_reach` and `tests/test_import_buckets.py::test_a_mistaken_second_leader_ends_no_other_import`

**Cost.** An abandoned attempt takes room in the bucket until another succeeds.
