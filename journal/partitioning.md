# Partitioning: even first, then cheap

A plan assigns whole tiles of 256 vertices, which import has ordered by community. Three loads must be even at once.
Rows decide memory: the stand-in at 11 x 4 fills 2 GB to within a few per cent. Edges decide half of the time. And no
machine should move more than 1.25 times the mean. All of it is part of start-up, under a node's cap.

Figures are bytes moved as a share of the naive split's on as many nodes, then the busiest partition over the mean.
They are exact counts, so the load on the host does not touch them. `uneven` and `mesh` are from
`benchmarks/shapes.py`; the communities of `uneven` have mean degrees from 4 to 160.

## Is a partitioner needed at all?

The cheapest way is to cut the dataset's order into equal runs. The other is multilevel: merge tiles that are tied,
place the groups, and refine with one cost, the ties cut plus the weighted squares of each load's distance from its
mean. Commit 4c82da3 has both, with a switch that scales the weights of edges and traffic.

| graph, partitions | equal runs | rows only | weights x 0.2 | **as kept** | weights x 2 |
|---|---|---|---|---|---|
| stand-in, 11 | 31.4%, 1.01 | 31.2%, 1.01 | 31.3%, 1.01 | 31.3%, 1.01 | 31.4%, 1.02 |
| stand-in, 44 | 23.8%, 1.20 | 23.6%, 1.17 | 23.7%, 1.13 | 23.8%, 1.17 | 24.2%, 1.16 |
| flat, 44 | 61.9%, 1.20 | 62.3%, 1.15 | 62.4%, 1.08 | 63.0%, 1.02 | 63.0%, 1.02 |
| uneven, 11 | 20.6%, **2.13** | 23.6%, 1.44 | 25.6%, 1.44 | 26.4%, 1.14 | 26.6%, 1.09 |
| uneven, 44 | 13.2%, **2.27** | 13.1%, 2.48 | 19.1%, 1.62 | 22.9%, 1.30 | 24.9%, 1.29 |
| Pubmed, 11 | 16.8%, 1.05 | 16.4%, 1.05 | 18.5%, 1.08 | 21.5%, 1.07 | 22.5%, 1.08 |
| mesh, 11 | 1.6%, 1.07 | 2.0%, 1.19 | 2.1%, 1.21 | 2.3%, 1.16 | 2.7%, 1.12 |

**Wrong guess: refinement would shrink the cut.** It never did by more than half a point. Edges between the
stand-in's communities are random, so once communities are whole there is nothing left to find. On the stand-in, equal
runs would do. What the partitioner buys is evenness on graphs whose communities differ in density, where equal runs
leave one machine with twice the mean. That costs cut, since a dense community has to be torn to be shared: the
busiest partition of `uneven` at 11 moves 30% of a naive share against 44%, but at 44 it gains nothing (30% either
way). On Pubmed and the mesh it is a loss in bytes, paid for even edges. We keep it because a stage waits for its
slowest partition, and real graphs are more like `uneven` than like the stand-in.

A tile's load is a guess, and mirrors belong to no tile. So after an exact count, if a partition is over the mean by
1% in rows or 10% in the others, the unexplained part is added as a fixed burden and refinement runs once more.

## Against METIS

`benchmarks/cut_against_metis.py`, with METIS's k-way method through pymetis. METIS places single vertices, balances
only their number, and gets the graph without its hubs' edges. Both cuts then split the same hubs. Stratum's seconds
are all of `stratum plan`, and do not include import, which found the communities. The host was busy.

| graph, partitions | Stratum | METIS |
|---|---|---|
| stand-in, 11 | 31.4%, 1.02, 1.2 s | 31.8%, 1.03, 39 s |
| stand-in, 44 | 24.2%, 1.16, 1.8 s | 23.7%, 1.26, 39 s |
| stand-in at a tenth, 44 | 26.8%, 1.12 | 23.7%, 1.23 |
| flat at a tenth, 44 | 61.3%, 1.12 | 60.9%, 1.09 |
| uneven, 11 | 26.4%, 1.14 | 31.3%, 1.82 |
| mesh, 11 | 2.3%, 1.16 | 1.1%, 1.13 |
| Pubmed, 11 | 21.6%, 1.06 | 15.4%, 1.26 |
| Cora, 11 | 17.0%, 1.00 | 11.3%, 1.76 |
| protein graph, 11 | 68.0%, 1.01 | 59.8%, 1.73 |

The first four rows were measured with the weights doubled. On large power-law graphs tiles cost half a point. On
small graphs, where a partition is a few tiles, and on the mesh, METIS moves 12% to 52% less.

## The threshold for hubs

Rows moved on the stand-in, with the busiest partition over the mean, and mirrors on the mean partition. This was
measured on an earlier order of the vertices; the naive split is that of 44 nodes.

| split above degree | 11 partitions | 44 partitions |
|---|---|---|
| none | 29.6%, 1.48, 0 | 45.1%, 2.57, 0 |
| 59,428 (the four great hubs) | 18.7%, 1.06, 4 | 28.3%, 1.18, 4 |
| 1,857 | 16.7%, 1.02, 1,610 | 25.1%, 1.18, 1,729 |
| 464 | 15.1%, 1.01, 12,774 | 23.4%, 1.16, 11,381 |
| 116 | 14.2%, 1.01, 67,364 | 22.9%, 1.14, 35,570 |

Four vertices give three quarters of the gain. The rest is bought with memory and dense work, so the threshold is one
of the search's choices: low on slow links, high when memory is short.
