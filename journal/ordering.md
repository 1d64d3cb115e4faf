# The order of the vertices

A plan assigns whole tiles, and tiles are fixed at import. So the order of the vertices bounds what any planner
can do about traffic, and it decides how often the gather of neighbours finds a 1 KB row in the cache. In the
source's shuffled order, an aggregation on the stand-in moves 11.9 rows a vertex between 44 partitions.

The order must be the same whatever the threads, and be found with edges on disk.

## How it was measured

`cargo run --release -p stratum-graph --example locality DATASET` cuts the tiles into equal contiguous parts, with
no planner, and counts:

- **kept**: the share of edges inside a part;
- **rows**: what one aggregation moves, for each vertex, with hubs split above degree 1,000;
- **busiest**: the most edges that one part sums, against the mean;
- **cached**: the share of neighbour rows found in a simulated cache of 1,500 rows.

Commit 3614872 has a switch for every option below. Besides the stand-in and the flat graph there are Cora, Pubmed,
the protein graph, a shuffled 700 x 700 mesh, and a directed R-MAT graph with 4M edges. Small graphs are noisy:
near-identical settings moved Cora's rows by 10%.

## The options

| stand-in | kept, 11 | rows, 11 | kept, 44 | rows, 44 | busiest, 44 | cached |
|---|---|---|---|---|---|---|
| the source's order | 9.1% | 6.44 | 2.3% | 11.93 | 1.01 | 9.3% |
| label propagation | 23.2% | 4.96 | 9.9% | 9.44 | 1.08 | 13.1% |
| the same, edges weighed 1/sqrt(d d') | 54.9% | 2.70 | 46.7% | 4.67 | 1.18 | 39.5% |
| Louvain once, those weights | 66.4% | 2.36 | 53.3% | 3.77 | 1.10 | 37.9% |
| recursive Louvain, no weights | 65.3% | 2.40 | 59.2% | 3.55 | 1.13 | 45.3% |
| recursive Louvain, 1/max(d, d') | 65.2% | 2.39 | 60.5% | 3.52 | 1.25 | 45.3% |
| **recursive Louvain, 1/sqrt(d d')** | 65.7% | 2.38 | 58.4% | 3.55 | 1.12 | 45.9% |
| the generator's true communities | 65.5% | 2.40 | 58.8% | 3.56 | 1.10 | 43.3% |

Edges of the four giant hubs are 16% of the stand-in, and a fifth of the other draws ignore communities, so about
two thirds is all that can be kept. Import finds that. No better order is to be had on this graph.

| rows (busiest), 44 parts | flat | R-MAT | mesh | Cora | Pubmed | proteins |
|---|---|---|---|---|---|---|
| the source's order | 10.43 (1.02) | 3.94 (1.11) | 3.77 | 2.84 | 3.69 | 9.43 |
| label propagation | 10.42 (1.03) | 3.31 (1.66) | 0.079 | 0.77 | 1.10 | 9.72 |
| the same, 1/sqrt(d d') | 8.90 (1.02) | 3.51 (1.56) | 0.083 | 0.67 | 1.00 | 9.49 |
| Louvain once, 1/sqrt(d d') | 8.74 (1.32) | 3.36 (1.43) | 0.295 | 0.84 | 1.27 | 6.86 |
| recursive, no weights | 8.76 (1.67) | 3.13 (2.02) | 0.065 | 0.68 | 0.83 | 6.38 |
| recursive, 1/max(d, d') | 7.69 (6.32) | 2.60 (3.76) | 0.068 | 0.78 | 0.84 | 6.02 |
| **recursive, 1/sqrt(d d')** | 8.63 (1.26) | 3.37 (1.31) | 0.060 | 0.58 | 0.78 | 6.22 |

The bold rows are the final code, which also splits down to a quarter of a tile (below); the others stop at a tile.

**Label propagation** floods. One label takes most of the stand-in and all of the protein graph, and weights only
delay that. Modularity's penalty on large clusters is what stops it.

**Louvain once** has a resolution limit: it merges the stand-in's small communities and leaves a mesh in a few
huge pieces, each in random order inside. Running it again inside every community, each with its own total as the
null model, mends both. All communities are split in one pass over the edges that are left, so five depths cost
about three times the first.

**Wrong guess: an edge should weigh what it costs to cut.** A hub has mirrors everywhere anyway, so the first
version (60a8234) weighed an edge by its greater degree. On the flat graph that looked like a triumph: 29% of the
edges kept in 11 parts, where there are no communities to find. Then the busiest part was measured. The weights had
sorted the vertices by degree, and one part of 44 had six times the mean of the edges. With GCN's own
normalisation the gain vanishes and so does the imbalance.

## Smaller choices

- **Arranging the communities.** Merging them further at half the resolution, again and again, and listing that
  tree's leaves, against leaving them in random order: rows in 11 parts fall from 0.063 to 0.033 on the mesh and
  from 0.52 to 0.45 on Pubmed.
- **Where to stop.** Groups straddle tiles, so splitting down to 64 vertices instead of 256 keeps 88% of the
  mesh's edges inside a tile instead of 72%, and 78% of Cora's instead of 68%. It cost the stand-in 7% more time.
- **Refining on the way down** gains little: 0.84 to 0.81 rows on Pubmed, 0.072 to 0.067 on the mesh. Twice the
  passes gain nothing on the stand-in and 0.3% on the flat graph.
- **Determinism.** Vertices choose in fixed batches from a frozen state. At first, pairs in one batch swapped
  clusters for ever: the same 94 moves in every pass. A move is now dropped if its target has mostly left.
- **Not tried:** METIS-style multilevel bisection and recursive graph bisection. Both need a pass over the edges for
  each of 13 halvings and each refinement, and the stand-in has nothing left to gain. On graphs without
  communities they might gain a little.
