# C22: The difference of two positions was multiplied out

**How it showed.** `PointNetConv` on positions near 1e7 had a gradient that was a quarter off (`tracing/relative_positions.py`).

**Cause.** `lin(pos_j - pos_i)` became a sum of `lin(pos_j)` less `lin(pos_i)` times the degree, and the digits cancelled.

**Fix.** The tracer notes a difference of the same data at both ends, and carries it through linear steps (`Difference` in `tracing/messages.py`). It sums the difference first, and
multiplies afterwards. The data is cut into three parts of 8 bits, whose sums are exact for up to 65,536 neighbours. Subtracting the mean position would have passed
the script, and not positions that are strewn along a whole genome.

A maximum of such messages, or a difference times an edge's weight, has no such form. It is still multiplied out, and the check against torch refuses it where that loses digits.

**Test.** `test_close_positions_are_subtracted_before_they_are_multiplied` in `tests/oracle/test_magnitudes.py`.

**Cost.** Such layers get other bits, and one more exchange, of three times the positions' width.
