# Lines that are no rows became edges

**Found by** a model, testing tables.

**How it showed.** Joined files gave vertices called `source` and `target`, or twins with a byte-order mark. Matrix Market's line of sizes became an edge, and an id with a NUL a new vertex.

**Cause.** Any line with enough cells was a row.

**Fix.** Each is refused by name. A repeated header is not skipped, since in a graph of words it may be a row.

**Cost.** A graph of words that has such a row needs `--header`, and a Matrix Market file must be converted.

**Test.** `tests/test_tables_in_doubt.py::test_a_line_that_is_no_row_gives_no_vertex`
