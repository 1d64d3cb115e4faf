# From `train` to the first saved epoch

**Decision: the dataset is read through on up to 16 threads, a node finds an edge's site by one look-up where it can, and all of a node's threads make its pool
resident.** No check of the data changed, nor any bit. The main job took 20 s more than one epoch to save its first, and the aim is 5. The whole job was not timed again here.

These are two turns on three cores of a crowded Xeon, with the whole stand-in at 2 layers and no digests remembered.

| seconds | before | after | which change |
|---|---|---|---|
| one node of width 256: until its agent runs | 8.1, 6.3 | 3.8, 3.6 | reading through. The rest is planning |
| from then until it has loaded | 4.7, 4.0 | 2.2, 2.3 | routes, and the pool |
| 11 x 2 of width 16: from the agents until the last node has loaded | 8.5, 7.5 | 5.0, 5.4 | routes |

## The timeline

| step | core-seconds for the main job | threads | now |
|---|---|---|---|
| reading 2 GB through, unless its digests are remembered | 3.4 to 4.9 | one | the same work on up to 16 |
| planning, with the plan pinned | about 10 | all, in part | see [planning.md](planning.md) |
| starting 11 agents | 0.1 s of waiting | | unchanged |
| loading a partition, in each of 44 nodes | 0.53 each | one each | about 0.3 each |
| first touches of up to 80 GB, at the 10 GB/s that a core clears | 8, extrapolated | one a node | all of a node's |
| etcd, 44 processes, connecting and the first save, on a tenth of the graph | under 2 s in all, on three cores | | unchanged |
| on separate machines, fetching 185 MB of tiles with their tags | 1.4 a machine, besides serving others | one | unchanged |

## Reading through

Four fifths of it is SHA-256, twice: for the fingerprint, and for the keyed digest of each part. The fingerprint is a hash of the hashes of blocks and stretches, so a batch of 8 MB can be
hashed apart from the others. Stretches do not end where batches do. So a batch hands back its bytes up to its first end, and one thread hashes those in order, which is about a sixteenth of one
of the two passes. A bucket, and an agent under its cap, still have one reader.

*Not built:* a faster keyed hash. It would nearly halve the work, but copies and caches store those digests. Checking while the planner runs has little left to hide.

## Routes

A partition of the stand-in has 4.5 million edges, and took 110 ns for each. Every edge went through the set cover, had its choices found twice, and, if its source was a mirror, was searched
for among the mirrors. But four fifths are summed at home, and an edge is summed there whenever it can be. So one look-up in a set of the mirrors now gives its row, and only the others reach the
cover. The set takes two bits a vertex while loading, which the budget counts.

| samples of 2 ms in 22 nodes, by function | before | after |
|---|---|---|
| going through the edges, with the cover | about 4,300 | about 1,400 |
| sorting other partitions' terms, now by a key that is found once | about 800 | about 400 |

A plan with no hubs also no longer reads all edges to look for them.

**Wrong guess: reading mirrors row by row matters.** There are 15,000 in a partition, and with the files in the page cache they did not stand out in the profile. Consecutive ids are now read together, and no more was done.

**Wrong guess: the pool lacks huge pages.** None was refused. One thread clears 10 GB/s, which matters only in a large node.

*Not built:* touching pages while training begins, on a thread of low priority. A lack of memory would show late, and such a thread can hold the lock on the address space while others need it.
Routes are still built by one thread, at about 2 s for the whole stand-in in one node.

**A trap.** An incremental release build inlines no small function across crates. Its profile blames `Partition::index`.

## Planning's timeline

`stratum plan` for the main job takes about 20 core-seconds. On 4 cores of a shared host, in seconds:

| format 1's summary | the search | counting | listing mirrors | counting again | freeing programs |
|---|---|---|---|---|---|
| 0.6 | 2.4 | 0.5 | 1.7 | 0.4 | 0.2 |

Fitting moves and estimating splits side by side gave the same plan in 6.8, 6.5 and 6.7 s, against 6.8, 7.6 and 6.3. That shows no gain.
Nor did 32 cores: the main job began 17.6, 12.8 and 11.9 s after the command, against 17.2, 10.6 and 10.3 on another day. So that change, bcf0c180, was taken out again.
Freeing the programs in the background too gave 6.6, 5.9 and 6.1. It was dropped, since a refusal plans many jobs, whose programs could then pile up.
