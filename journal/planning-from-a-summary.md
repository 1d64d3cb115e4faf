# No host reads the whole dataset before a run

**Decision.** In format 2 the fingerprint is the root of the parts' SHA-256, and import stores those and a summary. The planner searches with the summary.
From 2^30 edges on, the job's machines count the chosen split between them, so the budget is as exact as before. Machines fetch eight batches at once.

All times are from two cores of a busy host, and from single runs unless a range is given.

| | before | now |
|---|---|---|
| what the submitter reads of 400M vertices and 12B edges, besides the names (computed) | 470 GB, and 48 GB more for the survey and for each count | 250 MB of digests, 19 MB of index, 30 MB of summary |
| `stratum plan` at that size | 5 to 15 min and 10 GB, extrapolated | **22 to 29 s and 1.1 GB,** on a made-up summary and with no count |
| the main job on 11 machines: partial sums, mirrors | 3,109,911 and 185,394 | the same |
| the stand-in on 128 machines: partial sums | 3,965,317 | the same |
| filling a cache with the stand-in's tenth, 200 MB, from a folder | 0.80 to 0.95 s | 0.48 to 0.52 s |
| checking it again | 0.35 to 0.38 s | 0.19 to 0.22 s |
| 21,000 mirrors from another cache, with no network | 1.25 to 1.93 s | 0.60 to 0.78 s |

The made-up summary is the stand-in's, blown up and repeated by `crates/graph/examples/enlarge.rs`. It took 77 s beside three tests on the same cores.
No count has run on more than three machines.

## Digests

| option | |
|---|---|
| keep the fingerprint, and put a second root under the seal | A forger could keep the printed fingerprint and change the data. Caches, tags and runs' records all go by the fingerprint. |
| each machine fetches the pages of a deep tree that it needs | A partition's tiles lie all over the order, so it would need most pages. |
| **the fingerprint is the root, and the submitter shortens the leaves under a key** | Machines get eight bytes a part as before, and both formats share all that follows. A graph that is imported again gets another fingerprint. |

A dataset under 256 MB is still read through, since a refusal at once is better than a stall. So is a folder that emulated machines read in place:
their mirrors lie in nearly every tile, so each would otherwise hash nearly all of it. Edges that the submitter counts itself are held to the digests first.

## The summary

It is what the planner's survey found, made of pieces that merge in any order. Above 2^17 tiles, consecutive ones form a group, which bounds both the file
and the partitioner. What groups cost in cut edges has not been measured. Placing them takes most of the gigabyte, so it is done only for splits that are counted, and for one at a time.

**Wrong guess: the survey is what makes planning slow.** For the stand-in on 128 machines it was under 3% of the time, and listing mirrors about 70%.
A loop that prefetches a tile's neighbours, with two inlined calls, took the whole from 64 to 53 core-seconds. Those were not timed apart, nor on more cores.

## Counting

| option | |
|---|---|
| accept an estimate with a margin | Counts have been 0.88 of their estimates, and nodes allocate by them. The budget would no longer be exact. |
| each machine fetches its partition, and counts that | The search counts several splits, and each would move all edges to other disks. |
| **each machine counts a run of tiles as it streams by** | A tile's share follows from its own lists and the hubs' degrees, so any machine can redo another's. Each count reads the edges from the source again. |

Listing mirrors takes up to 28 passes and 48 bytes a vertex on one host, so machines that count leave mirrors to the threshold. That sends about a fifth more
([mirrors-at-any-size](mirrors-at-any-size.md)), which is why `count_on_machines` is off for smaller graphs. Turn it on where the submitter has no room for a bucket's edges.

## Refusing, and not aborting

Under `ulimit -v 100000` the allocation that failed was one of 192 bytes, so making the large ones fallible would not have helped. The allocator now ends
the process with a refusal if one of the planner's threads is denied memory. A cgroup's limit kills without denying. Only the listing of mirrors looks at that limit, and is then left out with a warning.

## Fetching

Threads, files that stay open and a first look at the tags came together, and the last is not in the table. The submitter is still asked for one batch at a time by each machine.

## Left undone

- A refusal at the full size had not ended after 70 s for want of memory, nor after ten minutes on what was probably a full disk. It searches again for each change that it might suggest, up to 4,096 nodes.
- A node still builds its lists on one thread.
