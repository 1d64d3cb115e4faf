# A drawn split left held-out pairs among the edges

**Found by** a model, running a study as a user would.

**How it showed.** With a table of reverses under another name, or one table named as a folder and as a pattern, every pair for validation and test stayed an edge.

**Cause.** Only a table with the same path in both roles was sifted.

**Fix.** After reading, import leaves out every edge between the ends of a held-out pair, whatever its table, type or direction, and warns with their number. Telling a reverse from another fact by how much two tables overlap would be a guess; a user who wants such edges gives a split of their own.

**Cost.** A true edge of another type between the ends of a held-out pair is lost too, and such a source gives another dataset than before.

**Test.** `tests/test_tables_in_doubt.py::test_no_other_table_shows_a_held_out_pair`
