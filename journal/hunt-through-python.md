# A hunt for wrong answers through the Python API

Each case trained four epochs with `Job.reference`. The change of its weights was held against torch's in float64, with torch's own float32 as the yardstick, and `to_pyg()` was called.

| cases | what they varied | found |
|---|---|---|
| 219, also with the build from before the check against torch | PyG's layers and aggregations, hubs, binary, offset and scaled features, positions, habits of modules, optimizers, schedulers, losses | [differences under a maximum or a weight](bugs/relative-positions.md), [softmaxes of one column](bugs/attention-large-features.md), [a refused copy](bugs/copy-uses-the-original.md) |
| 44 | ways to write a difference, norms on offset features, activations on outliers | differences in and under attention lose digits, which is a known issue |
| 11, against scikit-learn | absent classes, tied scores, labels in other units | nothing. With two classes, average precision is the mean over both, as documented, and not scikit-learn's binary one |
| 3 earlier runs, resumed on a cluster | BatchNorm, GAT, `PointNetConv` | Python refuses the last, whose trace has changed. `stratum train` and `to_pyg()` take it |
| 1, in int8 | columns in other units | [they were zeroed](bugs/int8-loses-small-columns.md) |

Two modules that once trained rightly were refused as state that changes from call to call, [until that was mended](bugs/hidden-state.md): one formats a global counter into a log message, and one stores the time in a global.
Cases with dropout were only seen to run. Two GATs whose steps are chaotic (features near 1,000, and of 1e8) ended 40 to 50 times as far from float64 as torch did. Their first gradients were as near as torch's, so
we took that for chance, and did not prove it.

## Links, typed graphs, new graphs and import

| cases | what they varied | found |
|---|---|---|
| 53 traced models, on a cluster and on a new graph | embeddings, types, norms over all vertices, cached layers | nothing; 20 or so were refused clearly |
| 48 graphs with pairs, 12 also on a cluster | sizes, kinds, types, decoders, losses, ties | nothing |
| 75 jobs against a loop in torch | groups, schedules, clipping, batches, class weights, tables, DistMult | nothing |
| 29 uses of dropout, by the mean and spread of 150 losses | reuse, nesting, broadcasts, attention, messages | nothing in the 11 that are not refused |
| 45 sources and questions | Parquet's types, CSV, `HeteroData`, `adj_t`, OGB, damage | [H1](bugs/new-graph-needed-labels.md), [H2](bugs/answers-to-other-questions.md), [H3](bugs/embed-of-a-link-model.md), and [doubled edges](bugs/undirected-doubles-edges.md) |
| 51, also with the build from before the first fixes | spare layers, optimizers, new graphs, copied and linked folders | four are refused now, all on purpose: an unused table or scorer in a module for links, and a dataset copied without its files of names |

## Where the check against torch cannot look

That check sees three steps on a piece, so this hunt made the awkward things rare: 3,000 vertices, with one hub, one or two that are isolated or have only loops, one rare type and one empty one.
Each case trained 2 to 14 epochs. Losses, validation losses, weights and predictions were held against torch in float64, with its float32 as the yardstick. Dropout was left out.

| cases | what they varied | agreed | refused | found |
|---|---|---|---|---|
| 208 | PyG's layers with unusual options, aggregations, norms used twice, scatters and kinks by hand | 150 | 57 | nothing; in one, PyG's own `RGCNConv` fails on a type that it does not know, inside `to_pyg()`'s copy |
| 142 | groups, schedules, losses, new graphs on a cluster, `adj_t`, `HeteroConv`, `to_hetero` | 86 | 38 | [H5, H6 and H7](bugs/traced-in-other-circumstances.md) in 6. The other 12 are loops under `adj_t`, as documented; `SimpleConv` lacked the warning, and has it now |
| 132 | frozen, tied and unused parts, BatchNorm's modes, caches, in-place steps, tables, ties, outliers | 108 | 20 | [H9](bugs/pole-at-an-unread-vertex.md) in 4, and 18 more cases followed it up |
| 34 | objects that a module holds, and three runs in a row through `to_pyg()` with import's options | 32 | 0 | nothing; on two with `GINEConv`, torch's float32 was about as far off |
| 8 | modules for links on a cluster: `score_pairs`, embeddings and `to_pyg()` against each other | 8 | 0 | nothing |
| 49 | ways to keep state, 30 of them harmless | | | [H4](bugs/state-that-is-no-count.md) |

[H8](bugs/traced-in-other-circumstances.md) was found by reading.
