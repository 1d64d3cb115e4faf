# K10: A random negative could be a true pair, and `to_pyg()` kept hidden edges

**Cause:** both ends of a rival came from the pool, and only a vertex's own tile knows its pairs. **Fix:** the head is
drawn from the pair's tile and the tail from the pool, again until the pair is not known. Keeping the pair's own head,
which is simpler, measures something else. ROC-AUC of one trained model on each graph:

| graph | against all absent pairs | before | own head | head from the tile |
|---|---|---|---|---|
| Cora | 0.853 | 0.853 | 0.841 | 0.852 |
| 20,000 vertices with hubs | 0.645 | 0.640 | 0.617 | 0.647 |
| a fifth of all pairs true | 0.599 | 0.581 | 0.571 | 0.597 |

Where all held-out pairs lie in a few unusual tiles, the heads are those tiles' and the score is nearer to that with the
own head. [That was a bug too](link-areas-follow-vertex-order.md).

`to_pyg()` now also leaves out the edges that `disjoint_train_ratio` did. It reads the pairs from the dataset, and does
so only for a graph that is then left with the dataset's number of edges. If the dataset is gone it can
only warn.

**Tests:** `test_no_true_pair_is_taken_for_a_negative` and `tests/oracle/test_disjoint_pairs.py`, which fail without the
fixes. **Cost:** a tile's pairs are sorted twice in each evaluation, and the scores differ a little.

**Tried again.** 48 random graphs (2 to 700 vertices, up to 200 kinds and 900 types, each decoder, loops, repeats and ties) gave the losses and
ranks of the definitions. Broken twice in `to_pyg()`: for a dataset in a bucket it only warned, and it read `pairs.bin` without its checksums, so damage
silently left the edges in. The command now reads the pairs for it, which copies a bucket's dataset into the user's cache, as `predict --pairs` does. **Test:** `test_the_pairs_come_checked_and_from_a_bucket_too`, which fails without that.

**The rest: no dataset.** The module warned, and then gave other embeddings. It now raises on a graph that may be the run's own: one with its vertices and more edges than it
trained on. Other graphs work as before. Keeping the pairs in the run's folder was rejected, as that takes 8 bytes for each on the submitter and helps no earlier run.
**Test:** `test_without_its_dataset_a_module_refuses_the_runs_graph_alone`. **Cost:** without the dataset, a later graph of the same vertices is refused too.
