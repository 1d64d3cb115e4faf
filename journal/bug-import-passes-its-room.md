# Import took more disk, memory and traffic than its page said

**Found by** a model, testing import.

**How it showed.** An `.npz` was unpacked beside the dataset despite `--scratch`, and a directed graph filled a scratch disk of the stated size. An upload took twice `--memory`, and with that option every worker read all features.

**Cause.** Unpacking had a folder of its own. An upload always held eight parts, and every process measured all of Parquet's pages. Ordering lists a directed edge at both ends, so it takes as much as two edges of a symmetric graph, from which the page's figure came.

**Fix.** All scratch files go to `--scratch`, the parts in flight follow the memory, and measuring pages is a shared step. A cap that has no room for a bucket's part, or for the window of xz or Zstandard, is refused: a window of 64 MB had taken 77 MB under a cap of 30. The scratch space of a directed graph is unchanged, and the page now gives it: 60 bytes an edge, where 45 to 55 were seen.

**Test.** `tests/test_import_destinations.py::test_an_archive_is_unpacked_in_the_scratch_folder`, the test after it, and `tests/test_import_buckets.py::test_an_upload_keeps_the_cap` with the test after that.
