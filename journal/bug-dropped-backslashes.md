# `--quotes escaped` dropped backslashes

- **Found by** the testing of import's fixes.
- **How it showed.** In R's files, `F/C=C\F` merged with `F/C=CF`.
- **Cause.** The CSV library drops a backslash before any byte, and R escapes only quotes.
- **Fix.** A backslash before anything but a quote or a backslash is refused. Two in a row are still read as one, since Spark's files have the same bytes.
- **Test.** `test_a_backslash_that_escapes_nothing_is_refused` in `tests/test_tables_from_other_writers.py`.
