# Import passed `--memory`

**Found by** a model, testing import and buckets.

**How it showed.** An import that was tried stopped 1 to 11 MB over its cap. Others passed it with no word: 140 MB of 40 for a dense graph, 131 of 20 for 26,000 labels, 85 of 30 for a long footer, and 57 of 30 for 200 tables in a bucket.

**Cause.** Import looked at its peak afterwards, and only if the vertices were in doubt. The summary's sample and each task's peaks of all columns were held at once, and each table had a client of its own.

**Fix.** An import that is tried looks at its size before ordering makes its arrays, and keeps 3 MB free at each report. The sample is streamed, wide arrays get fewer tasks, a footer is judged by its length, and tables share a client. Any import that has still passed its cap stops.

Five shapes of graph with 600,000 and 2M vertices were each imported under rising caps:

| | over the cap | least cap that is accepted |
|---|---|---|
| looking afterwards | all 29 that stopped, by up to 8 MB | |
| looking ahead | 2 trials | up to 28 MB higher, as glibc keeps what is freed |
| with `malloc_trim` before refusing | 8 trials, as holes are filled again unseen | up to 4 MB higher |
| with a fixed threshold for `mmap`, and more places that look ahead | none of 46 | up to 4 MB higher |

**Test.** `tests/test_import_whole.py::test_an_import_that_is_refused_has_kept_its_cap`, the four after it, and `tests/test_import_buckets.py::test_many_tables_in_a_bucket_keep_the_cap`. The first once passed in CI while the bug was there, as the kernel's counts are inexact. It now also has a graph that went 8 MB over.

**Cost.** Under a cap of 20 MB, returning freed blocks takes a quarter to a half more CPU time. That is done under 40 MB, under 120 MB for a bucket, and in an import that is tried.

**Left.** What no estimate counts, such as one huge cell or the list of 15,000 parts, passes the cap before it stops. Both are expected failures in `tests/test_import_whole.py`.

**Tried again.** The testing of the fixes saw a Parquet table refused under 25 MB in 5 of 16 runs on a loaded host. Its peak comes while it is read, and varies by about the 3 MB that the reader may be ahead.
A lone reader now stays within a quarter of that. The refusal did not show again, so `a_lone_reader_is_never_far_ahead_of_a_slow_consumer` in `source/scan.rs` tests that bound alone.
