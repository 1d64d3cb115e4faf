# K7: `--undirected` doubled a graph that had both directions

**Cause:** it added every reverse without looking. **Fix:** a sample of the edges, confirmed by a full pass, shows
whether all reverses are there. Then none is added, and the dataset says so. Where most but not all are, import warns
and goes on: mutual edges count twice in OGB's loader too, and `to_pyg()` repeats that.

**Test:** `test_undirected_doubles_no_graph_that_has_both_directions`. It fails without the fix. **Cost:** one more pass
over the edges, and another fingerprint for such a source.

**Tried again.** Read, with the check of a new graph, which accepts a symmetric one. A graph with most reverses still only gets the warning: the documents say
that `--undirected` removes no repeats, and adding only the missing reverses would change the fingerprints and results of imports that work.
