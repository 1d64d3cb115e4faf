# Strips of edges

**Decision.** Every sum whose terms are not simply rows is made for a batch of lists at once, on strips of edges that span lists. A formula is compiled to steps that read rows where they lie.
A matrix that an edge's type chooses is a dense product over edges sorted by type. The engine's part changed no bit. The tracer's part is a second recording, made after the signature is taken.

Seconds for two layers of width 128, on 10,000 vertices and 150,000 edges, with one partition on 3 cores (the models of `benchmarks/families.py`):

| family | PyG: an epoch | forward and backward, before | now | PyG: forward | forward, before | now |
|---|---|---|---|---|---|---|
| GCN | 0.41 | 0.05 | the same code | 0.24 | 0.03 | |
| SAGE, GIN | 0.25 | 0.04 | the same code | 0.11 | 0.02 | |
| SAGE with a maximum | 0.80 | 0.10 | 0.07 | 0.14 | 0.04 | 0.04 |
| GAT | 0.62 | 0.73 | 0.18 | 0.27 | 0.13 | 0.04 |
| GATv2 | 1.32 | 0.78 | 0.23 | 0.60 | 0.33 | 0.09 |
| Transformer | 1.00 | 1.14 | 0.24 | 0.48 | 0.42 | 0.10 |
| PNA | 3.37 | 0.92 | 0.47 | 0.72 | 0.32 | 0.16 |
| GINE | 0.51 | 0.33 | 0.13 | 0.31 | 0.21 | 0.04 |
| GAT with `edge_attr` | 0.83 | 1.29 | 0.26 | 0.25 | 0.54 | 0.10 |
| GEN with `edge_attr` | 1.59 | 0.60 | 0.31 | 0.71 | 0.37 | 0.15 |
| R-GCN, 4 types | 0.16 | 0.27 | 0.12 | 0.07 | 0.12 | 0.06 |
| R-GCN, 16 types | 0.31 | 2.91 | 0.20 | 0.13 | 1.08 | 0.08 |
| R-GCN, 17 types | 0.32 | 22.4 | the way of 16 | 0.11 | 12.9 | |
| R-GCN, 100 types | 1.39 | not run | 0.33 | 0.46 | not run | 0.13 |
| the same, 8 bases | 1.30 | 1.34 | 0.35 | 0.49 | 0.72 | 0.16 |
| the same, 8 blocks | 1.19 | 2.25 | 0.20 | 0.47 | 1.23 | 0.07 |
| `to_hetero` of SAGE | 0.10 | 0.23 | 0.16 | 0.05 | 0.14 | 0.08 |
| HGT | 0.57 | 3.77 | 0.68 | 0.24 | 1.51 | 0.25 |
| links, dot product | 0.23 | 0.07 | the same code | 0.04 | 0.03 | |
| links, an MLP, one negative | 0.29 | 0.38 | 0.27 | 0.04 | 0.02 | 0.03 |

Each is one short run on a busy shared host, where a repeat could differ by a half, and they were not taken in turns. Stratum's columns leave out the step and the saving of the epoch, which add
0.03 to 0.1 s, and 0.35 s for the 3.3 million weights of 100 types. **Few types, kinds and an MLP with one negative are not twice as fast as PyG here.**
As eight partitions on the same 3 cores the passes took 1.4 to 2.6 times as long, so GAT's epoch then only equalled PyG's.

On 80,000 vertices and 1.2 million edges, before the last four changes below, the passes took 0.75 s against PyG's 4.8 with 4 types, 1.8 against 8.4 with 16, 1.1 against 1.5 for `to_hetero`, and 6.4 against 12.7 for HGT.
PyG ran beside a compilation there, which flatters us. A run of `traced_models.py pyg` on a quiet host is still owed: in the one that we made, other work had the cores, and PyG's own times rose up to 30 times.

## The problem

A message of 128 columns took about 500 ns, where its loads and arithmetic need about 40. It was made four times: for its scale and to be summed, and each twice to catch flipped bits.
Every list paid for a search, two hashes and a strip of its own, though most have a few terms. Every operation copied its rows.
A product with one matrix of a stack padded its row to the whole stack, so T types cost T² in time and memory. From 17 types on, each edge copied its matrix.

## What each change gained by itself

| change | gain in the passes |
|---|---|
| batches of lists, compiled steps, and two makings that check each other (built together) | GAT 0.73 to 0.23 s, GATv2 0.78 to 0.25 |
| a strip's rows found at once, and loops unrolled for usual widths | GAT 0.23 to 0.18; under a tenth for formulas |
| a product with part of a parameter | 4 types: 221 MB to 90. HGT: 2,635 MB to 471 |
| products by type, once for each source and type of a batch | 16 types: 2.9 s and 2,649 MB to 0.2 and 71 |
| those go back once, under checksums | 100 types: backward 0.28 to 0.21 |
| a softmax's two sums joined though their inputs differ | Transformer 0.30 to 0.24, GAT with `edge_attr` 0.40 to 0.26 |
| slices' gradients joined and not padded | with the last, HGT's backward 0.59 to 0.44 |
| other kinds' rows zeroed, so that products skip them | products fell from 20% of `to_hetero`'s samples to 17%; no time that we could measure |
| a decoder's strips filled across queries | backward 0.36 to 0.24 |

## Options that were not built

| option | why not |
|---|---|
| machine code for each formula | It needs a back end for each processor. Steps now take about 20 ns an edge each, so it might gain two times more. |
| a product for each target and type | The partial sums would be by type, so traffic would grow with the types. |
| a matrix of all sources' products | It may have a row for each edge. |
| scales from a bound, so that a typed product is made once | It loses about two bits, and the second making is the guard. It would bring 16 types to twice PyG's speed. |
| one matrix for all kinds' rows | It saves no exchange where all relations end at one kind. `to_hetero` spends its time evenly on twelve exchanges and on rows of the wrong kind, so only tiles of one kind would help much. |

## What failed

- We first meant to change what the tracer records. That would have changed signatures, and `--from` would have called each module another. So `speedups.py` records again, and a signature still follows 16 types one by one.
- A batch was to end before each list that is summed apart, and knew those by their length without dropped loops. A vertex with 30,000 loops broke that.
- We expected a step to take 4 ns an edge. It took over 20, partly to find and check each row, and unrolling helped wide rows little.

## A loss of the user's own for pairs

It is a function of one score and its label, so a vertex still finds its whole gradient by itself. A margin between a pair and its negatives would need all of the partner's negative scores, where cross-entropy needs one number, and was not built.

## Tracing

`Job.save` of SAGE with LayerNorm, 48 x 256, took 23.3 processor seconds on that host and takes 20.4, with less work for each operator. The goal of 10 is missed. Two thirds are the 13 traced calls, which could only run side by side in forked processes.

Turning Python's collector off took it from 18.9 to 17.1 processor seconds, and its peak from 1.05 to 1.30 GB, in one run each. That was not kept.

## Whole epochs, in turns

The table in [the manual](../docs/models.md#against-pyg) has the same engine as "now" above, with each family timed in PyG and then in Stratum, on 4 cores of a host of 32 whose load was about 100.
HGT's 1.6x and the MLP decoder's 2.7x there are mostly PyG's doing: its epochs took 1.2 and 0.53 s, against 0.57 and 0.29 above. Neither counts as twice as fast until a quiet host says so.

A profile of the slow families gave these leads, none of which has been tried:

| family | share of Stratum's own samples | in |
|---|---|---|
| `to_hetero`, R-GCN with 4 types | 6%, 8% | filling batches: a relation's sum walks all edges, and gives a run even to a list that has none of its type |
| `to_hetero` | 3% | finding the rows of zeros that products skip |
| HGT | 5% | GELU's scalar `erfcf` |

Most other samples are in kernels that share one symbol, and were not told apart.
