# Import as tasks

*Since [import-over-the-wire](import-over-the-wire.md), workers no longer meet in the folder or the bucket.*

**Decision.** Every process of an import runs the same program. Its steps are sets of tasks, whose results appear whole in a folder
or a bucket. Resuming is running again, and a worker is one more process. Records move through sequential buckets, and each community is
ordered by a task of its own.

| the stand-in from Parquet, 4 cores, seconds | 075f0b3 | as tasks |
|---|---|---|
| reading tables (a change of its own) | 79.4 | 3.5 |
| checking, counting degrees, weighing edges | 3.7 | 1.4 |
| the first communities | 5.0 | 4.0 |
| all deeper ones | 8.3 | 3.1 |
| writing, which now includes the summary | 2.7 | 3.9 |
| syncing | 0.9 | 1.1 |
| **all** | **100.0** | **17.0** |
| `partial_sums` of the main job | 3,343,447 | 3,343,042 |
| misses a vertex in a cache of 1,500 rows | 13.35 | 13.35 |

These are single runs on a busy host, the second at a load of 140, and before the edges' tables became tasks. Writing is slower while
all fits the page cache, as features are now copied three times. No second host has been tried.

On a generated graph with four times the vertices, all from checking to writing the edges took 54 s, against 12 s for the stand-in. The first
communities grew most, from 4.6 s to 24 s. Scratch files peaked at 5.5 GB, and memory at 460 MB.

## The problem

At 400M vertices and 12B edges, all after the tables was estimated at five to eight hours on one host. Features were gathered with a random
read each. Every task of the sorter wrote to every bucket, so its writes grew with the square of the edges. A kill lost everything.

## Choices

- **One kind of file.** A task's output has sections, and the same section of all tasks reads as one array. That is a bucket of a
  shuffle, a column of a source, and a file of the dataset. Beyond 256 buckets a shuffle takes another level.
- **No failure detector.** Tasks can be repeated, so a claim only saves work. An idle worker repeats a task whose claim has stood too long.
  Each attempt has a random folder, so a worker that wakes during another import cannot touch it.
- **One clustering, held or stored.** The result may not depend on `--memory`. So small graphs also choose in 32 batches, and shuffles are
  stable, which fixes the order of every sum. Waking only the neighbours of vertices that moved was left out: workers would have to exchange those sets.
- **The price is barriers.** Each batch of the first clustering is a step, and there are some hundreds. What they cost with 128 workers on
  a real bucket is the open question.
- **Files are joined by a last step,** in equal aligned parts, as S3 and NFS need. That copy takes 0.9 s of the 17.
- **One host syncs no results,** since most are removed before they reach the disk. They count only for the same boot.

## A better order?

Reordering each large community of the stand-in, starting from 13.35 misses:

| | misses | core-seconds |
|---|---|---|
| next, the vertex with the greatest share of its neighbours in the cache, counting those of up to 64 links | 13.10 | 6 |
| the same up to 256 links | 13.04 | 11 |
| up to 64, within runs of 4,096 vertices | 13.32 | 3 |
| lists of over 30, or over 300, last | 13.61, 13.37 | 0 |

A fiftieth of the misses was not worth a second ordering, so none was kept. Inside a community the stand-in is random; a real graph may gain more.

## What the new order disturbed

- The trial of a build's arithmetic imports a tiny graph, and weights depend on the order. Every earlier run would have been refused as
  another build's, so the trial now states its order.
- A test of replanning began to fail, and showed a fault. A probe named a slow link that the epochs refuted; the fit raised all links by a
  tenth in vain, and a rival plan won by that tenth. It no longer counts.
