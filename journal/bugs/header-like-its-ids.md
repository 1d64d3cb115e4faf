# A header `V1` above the ids `P0` and `P1` was refused

**Found by** reading.

**How it showed.** Import asked for `--header` or `--no-header`. The third release had imported the table rightly.

**Cause.** The guard for a first vertex that is taken for the header compared only the form of the id column's name with its first ids.

**Fix.** The line is a header if it has a column called `split` or the like, or R's name for the column of ids above ids that begin otherwise.

**What failed.** A word above a number was taken as proof too. The testing of the fixes showed that a first row with a cell such as `<0.1` was then lost in silence, so such a table is refused again.

**Cost.** A sound header that is like its ids, with no such column, still needs `--header vertices`.

**Test.** `test_a_header_that_is_like_its_ids_is_taken_if_the_table_shows_it` in `tests/test_tables_in_doubt.py`.
