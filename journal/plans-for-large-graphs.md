# Plans for large graphs

**Decision.** The submitter still searches for [listed mirrors](mirrors-at-any-size.md), but only over edges between partitions, and a large graph gets three rounds and no count by degree.
Busy partitions give up their heaviest tiles (`planner/src/evening.rs`), with mirrors of either kind. Machines fetch their tiles during the search.

The graph is `stratum generate --vertices 16000000 --features 32 --classes 32`, with 446,495,894 edges. The job is GCNII 8 x 256 on 128 machines of 4 cores, with nodes of 3 GB and links of 2 Gbit/s.
Bytes are the plan's bound from an exact count, and epochs are the planner's model. [One run on separate machines](packets-or-waits.md#where-the-time-goes) has the times: 39 s an epoch for 73, and a start of 52 s where the goal was 30. Planning ran once each, on three cores of a crowded Xeon.

| | mirrors | bytes an epoch | busiest over mean | an epoch, by the model | planning, core-s |
|---|---|---|---|---|---|
| 78da0534: by degree, above 111 | 22.5M | 1.07 TB | 1.28 | 42.3 s | 70 |
| by degree, above 446 | 10.0M | | | 44.2 s, with its penalties | |
| that, with the heaviest tiles moved | 10.0M | 1.09 TB | 1.08 | 36.5 s | 76 |
| listed, with busy partitions shrunk as before | 11.8M | 757 GB | 1.21 | 31.9 s | |
| **listed, with the heaviest tiles moved** | 11.8M | **757 GB** | **1.06** | **31.6 s** | 98 |

## The problem

The list was not tried where the hubs had over six million mirrors. At 1.4 µs an edge its 14 rounds would also have taken over ten minutes of one core here.

## The search

Rounds gain less and less. On the stand-in in 128 partitions, partial sums plus 1.2 times the mirrors were 8.16M at the start, and 6.15M, 5.80M, 5.73M, 5.67M and 5.62M after one to five rounds.
So a graph gets as many rounds as go over 2^29 edges, and at least three, in the last of which half of the tiles have a turn.

| change | by itself |
|---|---|
| edges within a partition are dropped first, long lists are thinned, the sets lie on huge pages, the cover counts votes in bit planes, and only partitions that two edges share are priced | Together, a full round on the stand-in takes about 2 core-s, where the old rounds took 3.3 on average with half of them partial. They were not timed apart. |
| no count by degree before the list, from 2^27 edges on | 4 counts and 2 moves of tiles fewer, which took 27 s on three cores |
| the index of mirrors is built by stretches of ids | the listed count took 12.8 s on three cores for 16.8. Every node builds the same index. |
| a count skips the degrees of neighbours at home, and counts a symmetric graph one way | not timed apart |

**What failed: covering and choosing in one sweep** (the commit "Try a search for mirrors that covers and chooses in one sweep"). It went in eight slices, each of which saw the earlier ones, and should have halved the passes.
It gave 6.15M, 5.97M and 5.86M after one to three sweeps. A neighbour's cover is half a sweep old, so it takes two sweeps to do one round's work, and reading the edges is only a fifth of a round.

## Evening out

**Wrong guess: a busy partition need only shrink.** One received 1.88 times the mean, and still 1.72 after giving up a fifth of its rows, since the partitioner hands over the tiles that are least tied, which are light.
Now the heaviest go first, each to the quietest partition, while a tile carries more than tearing it out adds. With a list, a tile's weight is what the last cover counted. By degree it is the summary's guess, and each of two moves is counted.
By degree, 974 of 62,500 tiles took the model's epoch from 44.2 to 37.0 s, and 326 more to 36.5.

Shrinking stays for when no tile is worth tearing out. Without it the tests' graph with a mixing of 0.05 stayed at 1.13.

The main job's plans hardly change. On 128 machines it has 3.97M partial sums for 3.94M and 1.39M mirrors as before, the busiest machine has 1.04 for 1.08, and planning takes 32 core-s for 59.
On 11 the counts are the same within 0.1%, in 13 core-s for 16.

## The start

Six real agents on three cores took the stand-in from the submitter, with 521,000 mirrors. The first node started 26.0 s after the command with 78da0534, and 19.2 s with all of these, once each and beside other work. Both saved the same bits.

- **Machines fetch during the search,** in a run's first plan. The search moves only a few percent of the tiles.
- **Packed mirrors are read in blocks,** holes are skipped, and neighbouring records are written together (`graph/src/nearby.rs`). The file is as it was. A seeder still reads each row by itself.
- **A large assignment goes through the first few machines.** This plan's is about 22 MB, which 128 machines would take from one link. That is computed, and the gain was not measured.
  Such a machine first wrote a text for each asker, which on 1,000 machines would have been 31 at once under a cap of 2 GB. They now share one (`agent/src/passing_on.rs`).
- **A start has a price:** 20 µs for each of a machine's mirrors and 1 µs for each hub, beyond 15 s. Those are estimates from 98 µs a mirror before the blocks, of which fetching runs on several threads.

The large graph trained an epoch of one narrow layer on 16 emulated partitions with 7.6M listed mirrors, so the nodes found what the count had.

## Left undone

**From 2^30 edges on, mirrors still go by degree,** evenly now, but with 1.4 times the bytes on this graph. Machines that search together would need each other's sets in every round, and lists that travel by partition:
the list of a graph of 12B edges would have 300M mirrors, and every agent and node holds all of it. A spare and a move of tiles would need such lists too.

On 8 cores this plan should take about 17 s (extrapolated), of which placing the tiles is 4 s on one thread and the exact count 5 s. So the start is unlikely to be under 30 s.
