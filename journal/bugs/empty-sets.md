# Empty sets became a class

- **Found by** the testing of import's fixes.
- **How it showed.** `set()` and `character(0)` were among the classes of a column of lists.
- **Cause.** Only lists in brackets were known.
- **Fix.** They are read as empty lists, as is `()`. Importing over an older dataset of such a table needs `--replace`.
- **Cost.** Such a table gives another dataset than before, with one class fewer.
- **Test.** `test_an_empty_list_is_no_class` in `tests/test_tables_from_other_writers.py`.
