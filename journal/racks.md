# A rack adds up its partial sums, and relays totals

**Decision.** Behind narrow uplinks, a rack deals with each outside partition through one *relay* of its own (`plan/src/racks.rs`, `node/src/relays.rs`). To the uplink it is then one large partition.
The probe measures uplinks, and the planner chooses between this and the flat exchange.

| 32 machines in 4 racks, uplinks shared 4 to 1 | bytes between racks | an epoch | its floor at the uplinks' cap |
|---|---|---|---|
| 075f0b3 | 707 MB | 16.5 s, 19.0 s | 11.0 s |
| now, with `relays = false` | 662 MB | 16.2 s | 10.3 s |
| **now, as the planner chose** | **317 MB** | **7.1 s, 6.8 s** | 4.9 s |

That is GCNII 2 x 256 in float32 on a tenth of the stand-in, with the same weights in every run. The machines are network namespaces that share four cores of a busy host, so the links were capped at 8 MB/s.
The two builds ran in turns, twice each, and no real machines were used. The probe read uplinks of 16 MB/s as 15.8 to 16.0, and the plan promised 9.1 s.

    benchmarks/capped_links.py TENTH --layers 2 --epochs 3 --machines 32 --racks 4 --rate 8 --mtu 9000 --queue 2mb --unevenness 0 \
        --set plan.replan=false --set cluster.link_rate=8MB/s --set cluster.link_round_trip_ms=1 \
        --set cluster.link_core_seconds_per_gb=0.2 --set cluster.core_gflops=100

**The whole stand-in gains less, and misses the aim of half.** The weights' gradients, which relays also add up, are a tenth as much of its traffic. These are the planner's exact counts of rows, at their
greatest size, for 4 layers. None was run.

| racks | flat | relayed | | all links, flat | relayed |
|---|---|---|---|---|---|
| 4 of 4 | 18.3 GB | 12.6 GB | 69% | 23.0 GB | 30.0 GB |
| 4 of 8 | 21.6 GB | 12.8 GB | 59% | 28.3 GB | 37.0 GB |
| 8 of 16 | 34.3 GB | 19.2 GB | 56% | 41.2 GB | 56.7 GB |

What crosses is what a plan of 4 or 8 partitions would send, so only larger racks or better codes can lower those shares.

## The problem

A flat exchange sends a row over an uplink once for each partition that has terms for a vertex, or mirrors it. The planner took all links to be alike, and the probe took a narrow uplink for slow links.

## The design

- **One fixed relay for each outsider.** Its remote lists are the whole rack's, some of them empty, so scales, wanted columns and references need no new tables. Frames between racks also get larger.
  A sum that only one partition has could skip the relay. That was not built, as the second search below puts many such sums on the relay anyway.
- **Streamed, through two frames for each outsider.** Two phases would have been simpler, but need about two more matrices, and leave the uplink idle during the first. Sending straight from a thread's outbox needs no buffer,
  but deadlocks when sockets are full, unless the owner awaits each round at once. Neither was built.
- **Flat is the case with no lanes.** It has the same legs and frames as before. Ordering slots by their places takes 0.12% of a flat job's samples (11 partitions, 8 layers). It was not timed against the commit before.

## What each part gains

| change, by itself | case | gain |
|---|---|---|
| tiles are dealt to racks first | stand-in, mirrors by degree, counted | 9% between 8 racks of 16, and nothing between 4 of 8, where the busiest machine rose from 1.03 to 1.10 |
| mirrors are chosen for racks | stand-in, 4 of 8, counted | 14.8 to 12.8 GB between racks |
| a second search within those racks, in place of a rule by neighbours (190ee901) | the same | 43.4 to 37.0 GB on all links; the busiest machine from 1.19 to 1.05 |
| of which: a cover takes each sending rack's relay for free | the same | 39.1 to 37.0 GB |
| delta coding on the hops inside a rack too (only between racks in 4a6a01a8) | tenth, 2 of 8, 8 x 128, first epoch | all links: 2,312 to 2,077 MB in float32, and 871 to 597 MB in int8, whose plan then lists more mirrors |

## What failed

- **Wrong guess: only the uplink counts.** A rack's own links carry three times what its uplink does, so at 4 to 1 both are nearly full. That led to the second search and to coding every hop. The model takes the 4-norm of the two times,
  which was not fitted. The second search doubles the time of planning, or more: 35 s against 16 s for 128 partitions, on four busy cores.
- Summing an edge in its destination's rack where that costs no row, so that far sums have fewer terms, saved 0.5%. It was dropped.
- The tenth has only six rounds a partition, of which a relay lags two. Rounds of a half and a quarter took 12.5 s and 17.1 s against 8.2 s, with about 30% more processor time. The host's load varied too much to trust that, but nothing spoke for them.
- **The first probe read uplinks of 16 MB/s as 6.4.** It added up each machine's slower way, and a rack's machines share an uplink unevenly. It now adds up what they receive, after a longer start.
- Links of 12 MB/s read from 0.1 to 12.1, since each agent first measured its cores and disk, and they began at different times. With the link first they read from 1.9. The rest was the test network's queue of over a second,
  and its packets of 60 kB. With 2 MB and 9 kB all read 11.5. A real network with such queues would still mislead the probe.

## The list of mirrors

| the stand-in on 128 partitions, flat, counted | bytes | busiest machine |
|---|---|---|
| by degree, the better of 116 and 232 | 57.2 GB | 1.35 |
| listed | 41.4 GB (-28%) | 1.06 |

A list is now stored as gaps, at about 2 characters a mirror in place of 8. A node indexes it by counting, within 16 bytes a mirror in place of 48, and keeps only its own part once it has loaded. So the cap rose from two million to six.
**Every agent still holds the whole list, and every node reads it.** An owner picks its covers from the mirrors of all its neighbours, so a partition's own list would have to travel and be kept as tiles are.
That pays only once the search runs on many machines too, since one host does not search a graph of over 2^30 edges. No list of over two million has been run.
