# Ids of 16 digits that were written with `.0` became two vertices

**Found by** a model, testing tables.

**How it showed.** One vertex got the edges that left, and its twin those that arrived.

**Cause.** Spellings were compared only up to 15 digits, and longer ones were doubted only with an exponent.

**Fix.** They are compared below 2^53, where a float is exact, and under every fraction that has been seen. A larger new id with a point is refused as perhaps rounded.

**Cost.** A new id of 2^53 or more that is written with a point is refused, and a table with 16-digit ones gives another dataset than before.

**Test.** `tests/test_tables_in_doubt.py::test_a_long_id_with_a_point_is_one_vertex_or_is_refused`
