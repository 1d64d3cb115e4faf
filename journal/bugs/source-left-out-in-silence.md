# Parts of a source were left out in silence

**Found by** a model, testing import.

**How it showed.** An empty `.csv.gz`, an optional array behind a dangling link, and arrays that were appended to one `.npy` file were dropped with no word.

**Cause.** Empty meant no rows, unreadable meant absent, and only a short file was damaged.

**Fix.** All three are refused. An empty part of plain text, as Spark writes, is warned of, as is `edge_weight.npy.gz`. An OGB folder's counts of vertices and edges are checked. Parquet files and zip archives that were joined with `cat` gave the rows of only one, and are refused too.

**Cost.** Sources with such files are refused until those are removed or written again.

**Test.** `tests/test_tables_in_doubt.py::test_a_part_with_no_bytes_is_accounted_for` and the three tests after it, and `test_files_with_footers_that_were_joined_are_refused`.
