# PyG's `rev_` types made an undirected graph count as directed

**Found by** the testing of models, by reading.

**How it showed.** After `ToUndirected`, the reverses of known gene-gene pairs were ranked and drawn as negatives, so perfect embeddings did not score 1.

**Cause.** A graph counted as undirected only if each reverse had the same type, and between two kinds PyG gives it another.

**Fix.** Import also tells whether the graph is symmetric without the types of edges between two kinds, and records `symmetric_but_for_types`. The fingerprint leaves it out, so a run goes on with a dataset that is imported again. A knowledge graph of one kind with inverse types stays directed.

**Test.** `tests/oracle/test_rivals.py::test_known_reverses_are_left_out_beside_rev_types`.

**Cost.** A stored dataset must be imported again to gain this, and then has another seal.
