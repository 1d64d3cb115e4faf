# PyG's `rev_` types made an undirected graph count as directed

**Found by** the testing of models, by reading.

**How it showed.** After `ToUndirected`, the reverses of known gene-gene pairs were ranked and drawn as negatives, so perfect embeddings did not score 1.

**Cause.** A graph counted as undirected only if each reverse had the same type, and between two kinds PyG gives it another.

**Fix.** Import also tells whether the graph is symmetric without the types of edges between two kinds, and records `symmetric_but_for_types`. The fingerprint leaves it out, so a run goes on with a dataset that is imported again. A knowledge graph of one kind with inverse types stays directed.

**Test.** `tests/oracle/test_rivals.py::test_known_reverses_are_left_out_beside_rev_types`.

**Cost.** A stored dataset must be imported again to gain this, and then has another seal.

**What stays.** An earlier release's dataset keeps its low scores, with a warning. Only import sorts all edges against their reverses, and a guess from the types' names would leave true rivals out. `test_an_older_dataset_scores_links_beside_rev_types_as_a_new_one` in `tests/test_imported_again.py` is expected to fail.
