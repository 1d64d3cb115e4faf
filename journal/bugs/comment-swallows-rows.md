# A comment swallowed all later rows of a file with CR line ends

**Found by** a model, testing import and buckets.

**How it showed.** 60 of 180 edges were imported, with no warning.

**Cause.** The CSV library ends a comment only at a line feed.

**Fix.** The pass that follows quotes now blanks the comments, and the library knows of none. A comment runs to the file's own kind of line end; at first a stray CR ended it in any file.

**Test.** `tests/test_tables_from_other_writers.py::test_a_comment_ends_with_a_carriage_return`
