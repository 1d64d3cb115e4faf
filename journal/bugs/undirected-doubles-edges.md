# K7: `--undirected` doubled a graph that had both directions

**Cause:** it added every reverse without looking. **Fix:** a sample of the edges, confirmed by a full pass, shows
whether all reverses are there. Then none is added, and the dataset says so. Where most but not all are, import warns
and goes on: mutual edges count twice in OGB's loader too, and `to_pyg()` repeats that.

**Test:** `test_undirected_doubles_no_graph_that_has_both_directions`. It fails without the fix. **Cost:** one more pass
over the edges, and another fingerprint for such a source.

**The rest: a graph with most reverses.** It only got a warning. Import now matches each edge with a reverse of the same
type, weight and features, by one more sort. If over half are matched it adds only the reverses that lack, which on a graph
without repeats is the dataset that PyG's `to_undirected` gives. Otherwise the source lists each edge once, and keeps its
fingerprint: mutual citations count twice, as documented, with a warning above a tenth. Two directions that disagree in a
graph that has both are refused, since PyG would add their weights and doubling would count them twice.

**Its siblings.** A graph with `edge_attr` was doubled even if it had every reverse, and the check of a new graph advised just
that. And `to_pyg()` doubled any graph, so on a new one that had its reverses it differed from `predict`. It now follows import's rule,
unless doubling gives the run's own number of edges, which keeps earlier runs right. A dataset records `undirected` whenever it was asked for.

**Tests:** `tests/oracle/test_reverses.py`, which fails without the fix. **Cost:** where over a tenth of a sample has reverses, one more
pass and a sort of 32 bytes an edge. `to_pyg()` sorts the edges in each call, except on a run's own graph that was doubled.

**Tried again.** Two directions of different types were refused as a disagreement, though each is an edge of its own and such a source used to import. Each now gets its
reverse. `test_two_directions_of_different_types_each_get_their_reverse` fails without that.
