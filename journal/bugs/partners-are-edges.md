# S4: new partners were edges already

**Showed** in `weekly/partners_are_edges_already.py`, where a fifth were. **Cause:** only pairs were left out.

**Fix:** `cli/src/known.rs` also reads the edges of the tiles that hold an asked vertex. Leaving out every neighbour would hide a second side effect of two drugs that have a first.
So an edge counts for a type of pair by the rule that import uses for leaks, which is now `graph/src/likeness.rs`. `Known` works a tile at a time, so a node can use it for its own tiles.

The metrics still filter only pairs. Changing that would change the scores, and the best epoch, of runs that resume. **Test:** `tests/test_new_partners.py`.
