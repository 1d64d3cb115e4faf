# A drawn split of pairs depended on the order of the vertices

**Found by** a model, running a study as a user would.

**How it showed.** With the vertices sorted, most test pairs of the same seed became training pairs.

**Cause.** The draw hashed the ends' row numbers.

**Fix.** It hashes their ids, which takes 4 bytes a vertex while tables are read. Every dataset with drawn pairs gets another split and fingerprint, so an earlier build's is [protected](import-replaces-older-dataset.md).

**Cost.** The same seed draws another split of pairs than earlier releases did, and the draw takes 4 bytes a vertex.

**Test.** `tests/test_tables_in_doubt.py::test_drawn_pairs_depend_on_their_ids_alone`
