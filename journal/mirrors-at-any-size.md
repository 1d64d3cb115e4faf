# Listed mirrors among all vertices, and tolls that even partitions out

**Decision.** The search for [listed mirrors](mirrors.md) keeps three sets of partitions for each vertex, in place of a counter for each pair
of a candidate and a partition. A vertex chooses all its mirrors at once. Tolls rise at busy or full partitions, and where links set the pace, partitions that
tolls cannot relieve give up tiles (`planner/src/listing.rs`, `tolls.rs`). The nodes' rule for where an edge is summed is unchanged, so stored plans keep their counts.

*Cost* is partial sums plus 1.6 times the mirrors, counted exactly for one exchange. *Busiest* is the most that a partition sends or receives, over the mean.
The job is GCNII 32 x 256, with nodes of 2 GB and links of 330 MB/s. No epoch was timed, and the seconds of planning are from a shared host.

| graph, partitions | by degree: cost, busiest | listed, before | **listed, now** |
|---|---|---|---|
| stand-in, 11 | 3.88M, 1.02 | 3.26M | **3.24M**, 1.01 |
| stand-in, 128 | 8.25M, 1.42 | 7.00M | **6.18M** (-25%), 1.09 in the last trial below |
| no communities at a quarter, 11 | | 1.35M | **1.32M**, 1.03 |
| the same, 128 | 4.84M, 1.18 | 3.55M | **2.98M** (-38%), 1.29 |

By what a machine sends and receives together, as the plan's page has it, the stand-in's busiest of 128 fell from 1.32 to 1.06. Without communities it went from 1.14 to 1.16.
Those partitions have only 13 tiles, and no tile is moved below 16.

**One mistake:** at first the cap on the list counted as a lack of memory, so no tile was moved at 128 partitions, and the busiest stayed at 1.31.

## The problem

With 128 partitions only 65,536 vertices were candidates, though 700,000 are worth a mirror. A pass changed one mirror of each, so three passes could not
get far either. And the busiest partition, for which every exchange waits, was a third above the mean.

**At 11 partitions there was little to find.** A throwaway local search with a site for every edge reached 3.255M at a price of 2.3 after eight sweeps, where the old search had 3.276M.
The main job's gains came from two faults around the search:

- The listed plan lost the winner's delta coding, but kept the spills that had made room for it. On 11 machines with disks of 500 MB/s the main job thus spilled five
  layers for nothing. Now the coding is kept, and the list is also tried with stashes that were chosen as if there were no mirrors. That left delta coding
  with six spilled layers at 44.3 s by the model, and no coding with all layers kept at 45.1 s. A disk's probe is not that sure, so a plan that spills must now win by 3%.
- Grids were compared before mirrors were listed. On one host of 32 cores 10 x 4 won by 0.3%, with room for only 17,000 mirrors (cost 3.88M), over 11 x 4 (3.52M, at
  a price of 4.9 sums a mirror). A grid's score now includes what it will lose for want of room. By the model the two are as fast (39.5 s and 39.4 s), and 11 x 4 sends 8% less.

## How it works

An edge needs a partition that holds its source and sums for its destination. A round first finds each destination's cover, and which of its
sums only one source needs. Then each source sees which of its edges would take a sum of their own without it, and picks mirrors greedily, as in facility location.
Whether an edge is the only reason for a sum follows from the sets alone. So nothing is stored for an edge, the edges are streamed, and the result does not depend on the threads.

## What each part gains

The stand-in on 128 partitions, in 12 or 14 rounds. Each line adds to the one before.

| | cost | busiest |
|---|---|---|
| all vertices as candidates, with tolls and rents | 6.15M | 1.30 |
| busy partitions give up tiles, twice | 6.17M | 1.20 |
| hubs start with a mirror everywhere, and three moves | 6.19M | 1.13 |
| 14 rounds, in which ever fewer tiles have a turn and tolls change less | 6.16M | 1.09 |

- **Wrong guess: tolls alone would do.** At 16 times the usual toll, five partitions still sent a quarter to a third more than the mean. A partition's rows must leave it as sums or as totals.
- **Wrong guess: the start hardly matters.** From no mirrors, the owner of a giant hub sends to most vertices. It is then the best place for every mirror, and after that the
  hub needs none itself. It was still 3.5 times as busy as the mean after five rounds.
- The sources of all tiles cannot keep choosing at once, since they flock to whichever partition is cheapest.

On the tenth at 11 partitions and a price of 2, by partial sums plus twice the mirrors:

| | |
|---|---|
| 6, 12 and 24 rounds, with every other tile's turn after the first | 339.0k, 333.8k, 334.3k |
| 6 rounds, of which 2, 3 or 6 are every tile's turn | 336.5k, 336.2k, 337.2k |
| credit for a sum that two sources need: none, 0.3 or 0.7 of it | 339.4k, 339.0k, 339.1k |
| noise on a mirror's gain that cools from 0, 0.3 or 0.8 sums | 338.8k, 339.0k, 339.8k |

So the partial credit and the noise were dropped before the first commit. The optimum is flat: 40,000 and 60,000 mirrors cost the same within 1%.

## The time of planning

Release builds on three cores of a busy host, once each. Nothing was timed on 32 cores.

| processor seconds | 075f0b3 | now |
|---|---|---|
| the main job on 11 machines | 43 | 37 |
| the main job on one host of 32 cores | | 19 |
| the stand-in on 128 machines | 34 | 73 |

Of the main job's time on 11 machines, the search for mirrors takes 8 s, and fitting the stashes of grids that lose takes over half. That is compiling and budgeting some thousands of programs.
The first count used to fit all 16 finalists again (7.8 s), and now only prices their choices again (3.4 s). Each way to stash is budgeted once, and grids are fitted 8 at a time and not 16. Those two were not timed by themselves.
A grid's stages and families of stashes are fitted side by side, since one grid could take over a second on one thread, and there may be 32 threads and not 16.
Rounds stop once the traffic is even and falls by under 0.5%.

These figures are from before delta coding could cover a share of the sums. With that, the main job on 11 machines codes half of them and has 185,000 mirrors, with every layer kept.

## Left undone

**Every agent and node still holds the whole list,** so it is capped at two million mirrors, which twice fit a message. A partition's own list would not do:
a destination's owner picks its cover from the mirrors of all its vertices' neighbours. Either that part of the list, or each edge's site, would have to travel by partition as tiles do.
The search takes 24 bytes a vertex up to 64 partitions and 48 up to 128, and is skipped if that is more than a node's cap. Halvard's plan stays with the threshold.

Edges are evened out only by the tiles. At 128 partitions the busiest sums 1.29 times the mean, against 1.15 by degree.
The tests' graph of 60,000 vertices with a mixing of 0.05 has a busiest partition of 1.104 among 13, so its test allows 1.12.
