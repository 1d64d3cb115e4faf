# A header `V1` above the ids `P0` and `P1` was refused

**Found by** reading.

**How it showed.** Import asked for `--header` or `--no-header`. The third release had imported the table rightly.

**Cause.** The guard for a first vertex that is taken for the header compared only the form of the id column's name with its first ids.

**Fix.** The line is a header if it names the split, has a word above a number, or has R's name for that column above ids that begin otherwise.

**Test.** `test_a_header_that_is_like_its_ids_is_taken_if_the_table_shows_it` in `tests/test_tables_in_doubt.py`.
