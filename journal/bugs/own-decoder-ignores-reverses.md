# With the user's decoder, a known pair's reverse counted as unknown

**Found by** the testing of a whole study.

**How it showed.** On an undirected graph MRR was 0.29 for 0.48, and most new partners were known.

**Cause.** Under that decoder a vertex asks apart as a head and as a tail, and each query filtered only its own pairs. `partners` took every such decoder for a directed one.

**Fix.** Both filter in either order if the graph is undirected.

**Cost.** Such ranks do not compare with earlier ones, so a run whose best epoch they choose seeks it afresh.

**Test.** `tests/oracle/test_true_scores.py::test_an_own_decoder_leaves_out_known_pairs_in_either_order`.
