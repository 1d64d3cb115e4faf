# C12: An empty table shifted types, and columns of lists overlapped

**Showed** in `typed/empty_table_shifts_types.py` and `typed/list_columns_overlap.py`. **Cause:** names were numbered
and widths learned from rows, and only a row's total width was checked.

**Fix:** a table's name is numbered when it is opened. Each column has a width of its own, for labels too, and rows
before a column's first list are filled in afterwards.

**Tests:** the first two in `tests/test_import_whole.py`, which fail without the fix. **Cost:** such sources import to
another fingerprint. A column of lists that never has one still counts as one feature.

**Tried again.** Empty tables first, in the middle and last, and lists that are missing, empty or hold a null. It held. An empty
Parquet table's list of fixed size still counts as one feature, since only Arrow's own metadata has the size.
