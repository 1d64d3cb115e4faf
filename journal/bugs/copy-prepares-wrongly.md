# C5, C6: `to_pyg()` prepared a graph twice, or not at all

**How it showed.** `encode` and `forward` skipped `undirected` and `normalize_features`, and a trained backbone in a new
module doubled its edges again.

**Cause.** The preparation was a hook on the outermost module's call, and was removed only from the outermost.

**Fix.** A trace shows which methods of which parts get the features or the edges, and each of those prepares, unless an
outer one has. Methods that the trace does not meet go by their arguments' names. Copying and tracing remove all of it,
in every part.

**Test.** `tests/oracle/test_trained_copy.py::test_every_way_into_a_copy_prepares_the_graph_once` and
`::test_a_copy_inside_another_module_prepares_nothing_of_its_own`, seen to fail without the fix.

**Cost.** One more trace in `to_pyg()`. Whoever prepared the arrays by hand for `encode` must stop.

**Tried again.** A trained backbone in a `ModuleDict`, with a hook and a `partial`, on an undirected, normalised, weighted graph: the second copy predicted as the run did.
