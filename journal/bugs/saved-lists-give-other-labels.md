# Lists that pandas had saved gave other labels

**Found by** a model, testing import and buckets.

**How it showed.** With `--label-separator`, `[0, 1, None]` gave labels called `0` and `1`, `['a' 'b']` one label, and `[None]` a label `None`.

**Cause.** Any piece of a list was a name, and a leftover list was known by one spelling.

**Fix.** Flags and leftover lists are refused with the way out. A bare `None` in Python's list is a gap, as in Parquet, with a warning. The first fix also dropped it from PostgreSQL's lists, and took one row `1|1` for flags; the testing of the fixes found both.

**Cost.** Lists of flags are refused with `--label-separator`, and a list with a bare `None` gives another dataset than before.

**Test.** `tests/test_tables_from_other_writers.py::test_lists_that_pandas_has_saved_give_no_other_labels`
