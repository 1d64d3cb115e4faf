# `--quotes escaped` dropped backslashes

- **Found by** the testing of import's fixes.
- **How it showed.** In R's files, `F/C=C\F` merged with `F/C=CF`.
- **Cause.** The CSV library drops a backslash before any byte, and R escapes only quotes.
- **Fix.** A backslash before anything but a quote or a backslash is refused. The first fix read two in a row as one, which is right for Spark and wrong for R. The bytes are the same, so they are now refused too, unless `--quotes escaped-backslashes` says that they are one.
- **Cost.** Tables with other backslashes in quotes are refused, and R's must be written again with doubled quotes.
- **Test.** `test_a_backslash_is_never_dropped_unasked` in `tests/test_tables_from_other_writers.py`.
