# More headers and outdated parts became edges

- **Found by** the testing of import's fixes.
- **How it showed.** Extra edges came from a repeated header `0,1`, a `%MatrixMarket` file, a link into a Delta table and Hive's outdated `base_` folder.
- **Cause.** Each check knew only the commonest form.
- **Fix.** All four are refused. A second `0,1` among integer ids has [a page of its own](repeated-header-of-numbers.md).
- **Cost.** Four new refusals.
- **Test.** `test_other_lines_and_parts_are_no_edges` in `tests/test_tables_from_other_writers.py`.
