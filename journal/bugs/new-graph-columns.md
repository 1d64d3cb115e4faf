# C11: A new graph with features in other places was accepted

**Showed** in `typed/typed_new_graph.py` and `typed/new_graph_with_pairs.py`. **Causes:** only total widths were known;
and a trained classifier on a graph with pairs was taken for a new model, and given a decoder.

**Fix:** `columns.json` has the owner, name and width of each stretch of features, which a run records and compares
feature by feature. `Model::for_new_graph` marks a model as trained.

**Tests:** `test_a_new_graph_needs_each_feature_in_its_place` and `test_pairs_in_a_new_graph_change_no_embedding`, which
fail without the fix. **Cost:** none. A dataset from before `columns.json` has nothing to compare, until it is imported
again.

**Tried again.** Some 30 traced models predicted as their `to_pyg()` on graphs of another size, with a hub, loops and more types. Other widths of `edge_attr`,
other orders of kinds and types, and other sizes of a table of embeddings were refused. It held, but see [H1](new-graph-needed-labels.md).
