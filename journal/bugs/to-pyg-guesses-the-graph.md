# S2: `to_pyg()` knew the run's graph by its count of edges

**Decision:** what the module does to a graph follows from its arguments and from `hide_pairs` and `reverses`. What it knows of the run's graph can only have a call refused.

| option | a knock-out | another graph | verdict |
|---|---|---|---|
| hide if the count is the run's, as before | all hidden edges come back | right, unless the count happens to agree | wrong in silence |
| always hide | right | loses edges that only share numbers with pairs | wrong in silence, for programs that were right |
| never hide | right | right | disagrees with `predict` on the run's own graph |
| **hide on exactly the run's graph, and otherwise ask** | refused, then right | refused if it has such edges, then right | chosen |

**Showed** in `weekly/knockout_brings_back_hidden_edges.py`. "Exactly" is a 64-bit digest of the dataset's edges in any order. It is taken in the pass that reads the pairs.

The same count also chose between all reverses and only the lacking ones, where import had compared types or weights that the module is not given. Now import's rule
is always applied to what is given, and a doubtful graph is refused. The first attempt refused every graph with mostly two-way edges if any column was missing, which broke a sound test on a new graph.
Those columns can only have mattered if the dataset repeats an edge with other columns, so the module asks the dataset that, once, and only when a call raises the doubt.

**Tests:** `tests/oracle/test_disjoint_pairs.py` and `test_reverses.py`.
