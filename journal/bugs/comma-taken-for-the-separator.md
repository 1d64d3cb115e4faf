# A comma within a cell became the separator

**Found by** a model, testing import and buckets.

**How it showed.** With no header and no table of vertices, `a;b;0,5` and NetworkX's edge lists gave vertices such as `a;b;0`.

**Cause.** The first candidate in the first line was taken, and only names of columns or known ids ever checked it.

**Fix.** Such a table is refused until `--separator` is given, if all of its first rows have another candidate within their ends. Spaces and bars count only if the cut may lie within a number or a dictionary. The first rule, that the source has more of them, refused `Acute myeloid leukemia` beside a gene, as the testing of the fixes found.

**Cost.** A sound table whose first ids all hold another separator now needs `--separator`.

**Test.** `tests/test_tables_from_other_writers.py::test_a_comma_in_a_cell_cuts_no_table_that_lacks_a_header`
