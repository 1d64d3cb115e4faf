# Going on by name, when the graph has changed

**Decision.** `import --like OLD` gives old names their old order, and records which vertices stayed. `train --from` then rewrites one epoch for the new dataset in a single merge,
and begins the new run with that. No table of embeddings is ever shuffled, or held in memory.

`benchmarks/next_week.py` adds 2% of the vertices to FB15k-237 after 30 epochs of 8 steps. These are validation MRRs, with seeds that nothing was tuned on:

| model, seed | old run | it goes on with week 1 | week 2, on week 1's pairs | week 2, on all pairs | week 2, cold |
|---|---|---|---|---|---|
| DistMult, 1: first epoch | 0.218 | 0.221 | 0.221 | 0.216 | 0.005 |
| DistMult, 3: first epoch | 0.214 | 0.216 | 0.215 | 0.208 | 0.004 |
| GCN, 2: first epoch | 0.227 | 0.226 | 0.220 | 0.220 | 0.071 |
| DistMult, 1: worst of four epochs | | 0.221 | 0.208 | 0.209 | fourth: 0.204 |
| DistMult, 3: worst of four | | 0.216 | 0.197 | 0.205 | fourth: 0.204 |
| GCN, 2: worst of four | | 0.219 | 0.220 | 0.220 | fourth: 0.093 |

The goal was a first epoch within 0.005 of the old run. On the same pairs it is met twice, and missed by the GCN, whose own run moves as much from one epoch to the next.
On all pairs it is met once, and missed by 0.001 and 0.002. There 4% of the pairs have a vertex that has had eight steps, and those are worth up to 0.009.

## The problem

Import numbers names as they first appear, so next week's tables gave every number another meaning, and [the weights were refused](bugs/weights-by-position.md). Each week began cold.

## Vertices that have gone

| option | verdict |
|---|---|
| keep them, without edges | Every number stays, and random embeddings with it. But they would be negatives, count in BatchNorm's means, and be listed as partners. |
| give their numbers to new vertices | Most numbers stay, but the map no longer ascends once more have gone than come, so rows would have to be sorted. |
| **close the gaps** | Chosen. The map ascends, so it is a short list of runs and one merge applies it. 20,000 scattered gaps take 400 kB. A model with random embeddings is refused. |

New vertices follow their own kind where the kinds were apart, since a module's table for one kind is a range of numbers. With all new vertices at the end, such a module could not be traced at all.
The map is kept in the new dataset, so that the old one may be removed. Classes and types are few and harmless, so those that have gone keep their places.

## Where import renumbers

Seeding the table of ids would have touched every reader, and permuted the features before they are sorted anyway. Instead the source is read as always, and keeps its rows to the end.
A vertex's number is used in two places only: its record, and its rank among the candidates of its kind. Each worker matches the ids for itself, as it already hashes them all.

At first arrays with ids were renumbered as tables are. A `HeteroData` with its ids reversed then gave a module from `to_pyg()` a validation loss of 1.62 where the run had 2.02, in silence, as each
vertex got another's embedding. Its edges are numbers that the user holds, so arrays now keep their rows. The map need only ascend, so new vertices may be anywhere, and only another order of the old ones is refused.
A table is still renumbered, with a warning. Predictions in its order would have matched neither `ids.txt` nor the rows of embeddings.

An order of vertices decides only speed and rounding, so 256 edges are looked up to see whether the old order still suits. Equal degrees would have been cheaper to check, but a
rewired graph has them too. Two folds of pairs share as little as a quarter of their edges, and an unrelated graph none, so an eighth is asked of a drawn split.

| 2M vertices and 20M edges in Parquet, on three cores of a busy host | processor seconds |
|---|---|
| another fold, without `--like` | 41, 48, 30 |
| with it, in turns with those | 15, 10, 10 |
| 2% more vertices and 1% gone, without and with it, once each | 34 and 39, and matching the ids took under 1 s |

## What the new run begins with

| option | verdict |
|---|---|
| a new epoch 0 | Epochs would count from 1, but Adam's correction of its bias, and every rule that knows the step, would need an offset. Epoch 0 can also be made again, and this could not. |
| **an inherited epoch** | Chosen. It is [what `--from` does already](going-on-from-a-run.md), with its copies, backups and restores. Only that epoch is taken, without its scores, so the best is sought afresh. |

Each new shard is made twice and the digests compared, since nothing else guards a number between the old checksum and the new.
For a state of 208 MB, of which the table is 104 MB, the command's peak memory rose from 43 to 64 MB, and it took 1.4 s.

## The moments of a new row

Zeros were the first design, and they met the goal. The next epochs showed that they were wrong. With seed 0, whose old run had 0.2195 and went on between 0.219 and 0.222:

| a new row's squares begin at | epoch 1 | 2 | 3 | 4 | worst of 12 |
|---|---|---|---|---|---|
| zero | 0.216 | 0.201 | 0.181 | 0.180 | 0.180 |
| the mean of the old rows' | 0.212 | 0.214 | 0.215 | 0.215 | 0.211 |
| 0.3, 0.1 and 0.02 of that | 0.213, 0.214, 0.215 | | | | 0.212, 0.211, 0.210 |
| **their geometric mean,** here 0.08 of it | 0.214 | 0.214 | 0.215 | 0.215 | 0.211 |

The likely reason is that Adam corrects no bias late in a run, so a row with no squares takes steps several times the learning rate. A batch draws only 256 negatives, so for dozens of steps nothing pushes that row back, and it
outranks right answers. The size hardly matters over a factor of 50. The geometric mean was chosen because hubs cannot raise it. So the goal's own figure got worse by 0.002, and the epochs after it better by 0.03.

## Another split

At first `--from` took another fold in silence, and scored the new run on what the old one had learned.

| option | verdict |
|---|---|
| record the draw in the dataset | It would need no old dataset. But it is blind to a user's own split and to stored datasets, and would refuse harmless changes, such as training on the former validation set. Not built. |
| **compare the splits** | Chosen. Up to 32,768 of validation and of test each are looked up among the old training vertices or pairs, and more than 1% is refused. No format changes. Of a bucket it copies the vertices and the pairs. Its passes over those were not timed on a large graph. |
| warn if the old dataset cannot be read | The first design. It left the wrong answer in the default, so the job is now refused, and `--old-dataset` or `--same-split` is the way on. No release had `--from` on another dataset. |
| have each run record a sample of what it trains on | It would need no old dataset. But every run would read all vertices and pairs as it starts, and a sample of a million among 10 billion training pairs holds one of 10,000 held-out ones. Not built. |

## What is weak

- DistMult still dips by up to 0.02 while the new vertices settle. More negatives, or drawing the new vertices first, were not tried.
- The epoch passes through the new run's folder, on one thread, as epoch 0 does. For 400M vertices that is 1.2 TB twice on that disk. Nothing above 204,000 rows was tried.
- Each fold is a whole dataset on disk, and only the clustering is saved.
- A module's signature depends on its widths. So with new classes or types, only its parameters' names and shapes are compared.
