# Import took more disk, memory and traffic than its page said

**Found by** a model, testing import.

**How it showed.** An `.npz` was unpacked beside the dataset despite `--scratch`, and a directed graph filled a scratch disk of the stated size. An upload took twice `--memory`, and with that option every worker read all features.

**Cause.** Unpacking had a folder of its own. An upload always held eight parts, and every process measured all of Parquet's pages. Ordering lists a directed edge at both ends, so it takes as much as two edges of a symmetric graph, from which the page's figure came.

**Fix.** All scratch files go to `--scratch`, the parts in flight follow the memory, and measuring pages is a shared step. A cap that has no room for a bucket's part, or for the window of xz or Zstandard, is refused: a window of 64 MB had taken 77 MB under a cap of 30. At first the page was only raised to 60 bytes for a directed edge, which a small `--memory` still passed.

**Test.** `tests/test_import_destinations.py::test_an_archive_is_unpacked_in_the_scratch_folder`, the test after it, and `tests/test_import_buckets.py::test_an_upload_keeps_the_cap` with the test after that.

**Less scratch space.** Ordering now renames its links in four rounds, and holds only one round's shuffled records. The fingerprints are the same. With 100,000 vertices and 3M edges, polling a `tmpfs`:

| bytes an edge | before | now | before, under 20 MB | now |
|---|---|---|---|---|
| directed, with communities | 49 | 34 | 56 | 38 |
| directed, random | 45 | 33 | 62 | 33 |
| symmetric, random | 28 | 22 | 37 | 22 |

The first figure of 30 cannot be kept for a directed edge: its two links take 16 bytes, and the lists that they are made from or into as much again. Freeing those as they are read would leave a resumed import without its inputs. The page says 45.

**Cost.** 19% to 37% more CPU time for these graphs, which have no features (one pair of runs each, in the development profile on a busy host), and four times the steps for renaming.
