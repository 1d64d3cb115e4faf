# An unrelated key ended an import from a bucket

- **Found by** the testing of import's fixes.
- **How it showed.** A key with `//` or a control character in a folder above a Parquet table gave "cannot list the folders above".
- **Cause.** The storage library fails a whole listing at such a key.
- **Fix.** Import then asks for each place of a table's log by name, so a Delta table is still refused.
- **Test.** `test_an_odd_key_above_a_table_hides_neither_it_nor_a_log` in `tests/test_tables_from_other_writers.py`.
