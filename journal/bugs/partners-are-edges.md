# S4: new partners were edges already

**Showed** in `weekly/partners_are_edges_already.py`, where a fifth were. **Cause:** only pairs were left out.

**Fix:** `cli/src/known.rs` also reads the edges of the tiles that hold an asked vertex. Leaving out every neighbour would hide a second side effect of two drugs that have a first.
So an edge counts for a type of pair by the rule that import uses for leaks, which is now `graph/src/likeness.rs`. `Known` works a tile at a time, so a node can use it for its own tiles.

MRR and Hits leave edges out too, under `metric_revision` 3, so that a resumed run compares no scores of two definitions. An evaluation reads the edges of each tile that has a held-out pair, and
replicas tell each other which vertices are in the pool. Storing such edges as pairs at import was not chosen: it would change datasets' bits, and leave stored ones wrong.

Ranks do not guess as partners do. An edge with no type, or of another, does not count for a pair that has one, or a knowledge graph's MRR would pass the standard protocol's. **Test:** `tests/test_new_partners.py`.
