# Mirrors by what they save, and sums on a third partition

**Decision.** The plan lists its mirrors one by one (`planner/src/listing.rs`). An edge may be summed on any partition that holds its
source, and its destination's owner picks the fewest partitions (`plan/src/mirrors.rs`). Mirrors have no rows in stashes that only
weights' gradients read. Splitting by degree remains for the search, for pinned plans, and for graphs that need over a million mirrors.

The stand-in as 11 x 4 with nodes of 2 GB. *Cost* is partial sums plus 1.6 times the mirrors, since a total takes about 27 bits a value
and a partial sum 17. These are exact counts for one exchange.

| | partial sums | mirrors | cost | busiest / mean |
|---|---|---|---|---|
| split above degree 464, as before | 3.68M | 141k | 3.90M | 1.02 |
| listed, in the same memory | 3.20M | 155k | 3.45M (-12%) | 1.01 |
| **listed, with stashes that lack mirrors** | 2.70M | 343k | **3.25M (-17%)** | 1.00 |

Bytes that were really sent fall by less than the count. This is one epoch of GCNII 16 x 256 on the stand-in at a twentieth, in 11
partitions, from the weights of epoch 25. The gradients' 0.38 GB are left out, and all five runs gave the same hash.

| a mirror must save | mirrors a vertex | cost | GB sent |
|---|---|---|---|
| (by degree) | 0.08 | 192k | 2.76 |
| 6 sums | 0.04 | -7% | -4% |
| 4 | 0.10 | -12% | -10% |
| 3 | 0.16 | -16% | -14% |
| 2 | 0.33 | -18% | -16% |

The likely reason is that a sum of more terms has fewer zeros, and is wider. A mirror also repeats a row's dense work, so the planner
takes its price in partial sums from the model of time. That was 1.9 for the first table, on links of 330 MB/s. A later model
made it 2.3, which gave 2.82M sums and 285k mirrors.

## The problem

On separate machines the links set the pace, and the codec had taken most of what there was ([fewer bytes](fewer-bytes.md)). Most
partial sums are for vertices of low degree, and have one or two terms. Only fewer sums could help those.

## What we counted first

A throwaway program counted each option, with the dataset's order cut into 11 equal runs. The cost is as above, and in brackets are the
mirrors for each vertex. Each cell is the setting nearest to 0.08 mirrors a vertex, or a cheaper one with fewer.

| | stand-in at a quarter | no communities | Pubmed | FB15k-237 | Decagon |
|---|---|---|---|---|---|
| no mirrors | 1,768k | 2,714k | 8,738 | 54.3k | 111k |
| by degree | 987k (0.08) | 1,909k (0.09) | 8,558 (0.03) | 40.3k (0.07) | 109k (0.07) |
| by neighbours on that partition | 981k (0.09) | | | | |
| a vertex cover of each pair's cut | 969k (0.07) | 1,894k (0.08) | 7,344 (0.07) | 35.8k (0.06) | 103k (0.06) |
| the same, in any memory | 908k (0.30) | 1,657k (0.88) | 7,344 (0.07) | 32.8k (0.19) | 96k (0.44) |
| third partitions, mirrors placed by a hash | 949k (0.08) | 1,799k (0.08) | | | |
| third partitions, placed by count of neighbours | 934k (0.08) | 1,770k (0.08) | | | |
| **third partitions, placed by what they save** | 864k (0.10) | 1,669k (0.08) | 6,817 (0.07) | | |
| the same, in any memory | 790k (0.38) | 1,359k (0.40) | 6,817 (0.07) | 26.5k (0.43) | 64k (0.76) |

- **Wrong guess: the threshold was badly chosen, now that totals cost more than sums.** On the full stand-in, degrees 929, 464 and 232
  cost 4.05M, 3.90M and 3.87M. The planner had 464, which is all that memory allows.
- **Wrong guess: a vertex cover would do.** It needs no list, as both partitions of a pair know their cut and can peel it to the same
  core. Peeling came within 0.4% of a fractional optimum. But in the same memory it saves 2 to 3%, because edges between communities are
  scattered, and few vertices have several neighbours on one partition.
- A third partition changes that. A vertex's *first* mirror serves all those neighbours to which that partition sends anyway, not
  only those that it owns. So the 155k mirrors belong to 99k vertices, where 141k belonged to 14k.
- Mirrors placed by a hash would need no list either, and a sample could estimate them. They keep only a third of the gain.
- **Better tiles were not tried.** The partitioner's cut costs 3.902M, and equal runs of the order cost 3.907M
  ([partitioning](partitioning.md) found METIS no better).

## What the planner makes of other graphs

GCNII 4 x 256 with memory to spare and links of 330 MB/s, against the best threshold by the planner's own model. Busiest is by the
greater of what a partition sends and receives.

| graph, partitions | cost | the busiest partition's | busiest / mean, before and after |
|---|---|---|---|
| stand-in, 32 | -14% | -20% | 1.11, 1.03 |
| stand-in, 64 | -11% | -18% | 1.33, 1.22 |
| no communities at a quarter, 11 | -26% | -26% | 1.03, 1.02 |
| the same, 32 | -28% | -30% | 1.09, 1.07 |
| stand-in at a quarter with half of its directed edges, 11 | -11% | -12% | 1.03, 1.01 |
| `web` (directed R-MAT), 11 | -19% | -18% | 1.02, 1.03 |
| `uneven`, 11 | -22% | -26% | 1.27, 1.20 |
| Pubmed, 11 | -22% | -33% | 1.40, 1.21 |
| protein graph, 4 | -13% | -13% | 1.02, 1.02 |
| FB15k-237, 11 | -27% | -26% | 1.36, 1.37 |
| Decagon, 11 | -28% | -33% | 1.29, 1.20 |
| `ratings` and `mesh`, 11 | the same | the same | |

At 64 partitions the stand-in's largest communities are bigger than a partition, and we suspect those that must be torn.

**Fewer rows in all are not enough.** At first every sum counted alike, and the mean fell faster than the busiest. Now a row counts for
more at a busy end, by a power of how busy. Cost of the busiest partition, times the partitions:

| power | 0 | **2** | 4 | 8 |
|---|---|---|---|---|
| Decagon, 11 | 111k | 100k | 98k | 97k |
| Pubmed, 11 | 11.3k | 10.5k | 10.5k | 10.5k |
| `uneven`, 11 | 395k | 396k | 406k | 460k |
| no communities, 32 | 2.62M | 2.45M | 2.41M | 2.69M |
| stand-in, 64 | 7.62M | 7.46M | 7.38M | 7.33M |

Mirrors also attract mirrors, since a partition that sends to many vertices is the best place for the next. On `uneven` that made the
plan slower than the threshold's, by the planner's model. So a list whose fullest partition has over 1.2 times the mean is traded again under that limit.

## How mirrors were chosen

[Another search](mirrors-at-any-size.md) has since replaced this one.
A first pass seeds half of the room with mirrors that pay by their own partition's vertices alone. It credits each sum to its source of least
degree, since a sum is saved only if all its sources are mirrored. Then each pass finds every vertex's cover, and lets each source gain its best
mirror and lose its worst. The stand-in's cost after 1, 2, 3, 4 and 12 of those was 3.496M, 3.461M, 3.449M, 3.444M and 3.442M, so we take three.
A seed five times as strict changed it by 0.4%, and a tenth of the vertices as candidates in place of a quarter by 0.3%.

Only the winner of the search gets this. It adds about 20 s of processor time to the stand-in's planning, in a development build on a busy host.

## Who tells the third partition

It owns neither end of the edge, and only the destination's owner knows the cover. We considered having every node read all edges, which is
48 GB at Halvard's size, and having the planner write each partition's edges, which is a new kind of file to supply and repair. Instead owners
send those edges at the start of each generation. That is 8 bytes for a quarter of the remote edges, or 2 MB a node on the stand-in.

## Mirrors that stash nothing

A mirror's backward pass needs ReLU's bits, but not the rows that the weights' gradients read. A matrix without mirrors' rows can hold nothing
else, so making every such stash short would add a matrix to the pool, or take the spare that fusing needs. The compiler leaves the last one
to three whole, and checks that neither happens. A GCNII stage of eight layers then has six short matrices of ten, and a mirror takes 4 kB and not 10.
It costs a copy of each strip within the cache. Stages that spill or recompute are left as they were, which keeps the search quick.

## Left undone

Every agent and node holds the whole list, so it was capped at a million mirrors. Halvard's plan has 156M and stays with the threshold.
The list would have to travel by partition, as tiles do.
