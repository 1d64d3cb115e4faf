# Where the time goes

**An epoch of the main job takes 45.7 s, which is 5.2 times the host's limit of 8.9 s.** The machines are busy for four fifths of it, and the long tails add up to 0.09 s.
So each needs less to do, and the sums over neighbours come first. Nothing was made faster here: this is 1ad3538d as it is.

**No cluster was available.** The job ran at full size (GCNII 32 x 256, 1.7M vertices, 49M edges, 44 nodes of 2 GB), but its 11 machines were emulated on one AMD EPYC of 32 virtual cores and 128 GB.
They share its cores, its memory bus and its disk, and their links are loopback. [That hides much](#what-was-not-measured).

## The table

This is the middle one of three runs of `benchmarks/where_time_goes.py DATASET --epochs 4`, as means of epochs 2 to 4. The plan is the planner's own: 11 partitions by 4 stages, with 3 threads each.
Times are seconds from the phase's beginning. Shares are percentages of the machines' time up to the 90%.

| phase, by layers | half had finished | 90% | the last | long tail | computing | sending | disk | waiting for a core | asleep | waits by the nodes' timers | why the last was last, in three epochs |
|---|---|---|---|---|---|---|---|---|---|---|---|
| start, once | 6.99 | 7.00 | 7.01 | 0.00 | 42 | 0 | 1 | | 51 | no node runs for the first 5.3 s | not measured |
| forward 0-8 | 4.72 | 4.74 | 4.75 | 0.01 | 66 | 15 | 0 | 7 | 12 | peers 13 | no free core, more work, waiting |
| forward 9-16 | 4.96 | 4.99 | 5.00 | 0.00 | 61 | 18 | 0 | 6 | 15 | peers 16, the stage before 1 | waiting twice, slower cores |
| forward 17-24 | 5.27 | 5.29 | 5.29 | 0.01 | 61 | 18 | 0 | 6 | 15 | peers 17 | waiting twice, more work |
| forward 25-33 | 5.30 | 5.30 | 5.31 | 0.00 | 61 | 18 | 0 | 6 | 15 | peers 16, hand-off 1 | waiting twice, more work |
| backward 25-33 | 6.10 | 6.12 | 6.14 | 0.02 | 67 | 14 | 0 | 6 | 12 | peers 14 | more work, slower cores, waiting |
| backward 17-24 | 6.58 | 6.61 | 6.62 | 0.02 | 66 | 14 | 0 | 7 | 12 | peers 14, hand-off 1 | waiting twice, no free core |
| backward 9-16 | 6.38 | 6.39 | 6.41 | 0.02 | 69 | 14 | 0 | 8 | 9 | peers 12, hand-off 1 | waiting twice, no free core |
| backward 0-8 | 6.12 | 6.12 | 6.13 | 0.01 | 72 | 12 | 0 | 7 | 9 | peers 11, hand-off 1 | waiting twice, more work |
| the last reduction and step | 0.03 | 0.04 | 0.04 | 0.00 | | | | | | peers 16 | slower cores twice, waiting |
| **an epoch** | 45.45 | 45.63 | **45.72** | **0.09** | **66** | **15** | **0** | **7** | **12** | **peers 14** | waiting 15, more work 5, slower cores 4, no free core 3, a fault 0 |
| writing copies, beside the next epoch | 0.08 | 0.10 | 0.11 | 0.01 | | | | | | | not measured |
| *the other runs' epochs* | | | | | | | | | | | |
| the best | 42.84 | 43.02 | 43.11 | 0.09 | 65 | 15 | 0 | 6 | 13 | peers 15 | waiting 11, slower cores 9, more work 7 |
| the worst | 47.07 | 47.16 | 47.25 | 0.09 | 66 | 15 | 0 | 7 | 12 | peers 14, hand-off 1 | waiting 12, slower cores 8, more work 4, no free core 3 |
| a fourth, on a host that other tenants took 6% of | 58.23 | 58.41 | 58.59 | 0.09 | 62 | 15 | 0 | 10 | 14 | peers 17 | waiting 7, no free core 6, slower cores 3, more work 2 |
| *an epoch's limit* | *amount* | *the host's rate* | *seconds* | | | | | | | | |
| **arithmetic, which is the limit** | 23.5 TFLOP | 2.65 TFLOP/s | **8.87** | | | | | | | | |
| memory | 514 GB | 119 GB/s | 4.32 | | | | | | | | |
| links | 176 GB | 132 GB/s | 1.34 | | | | | | | | |
| disk | 2.95 GB | 2.09 GB/s | 1.41 | | | | | | | | |
| *single requests, in ms* | *typical* | *slowest 1%, from* | *slowest* | *count* | | | | | | | |
| `stratum status` | 33 | 61 | 215 | 345 | | | | | | | |
| an exchange with its pass, on one machine | 656 | 845 | 863 | 1,848 | | | | | | | |
| a hand-off between stages | 64 | 114 | 131 | 264 | | | | | | | |
| a save, from the last step until it is logged | 206 | too few | 216 | 3 | | | | | | | |
| the same model's saves, on 8,500 vertices | 226 | 286 | 291 | 149 | | | | | | | |

The whole run took 191 s, and saved its first epoch after 53.3 s. The best and the worst run measured limits of 8.52 and 9.83 s, so they took 5.1 and 4.8 times theirs. Their slowest save took 311 ms.
Three runs of `main_job.py` in between, which nothing watched, took 45.6, 49.6 and 45.9 s an epoch, so watching costs less than the host's noise. All six ended with the hash `e7a6ac7b`.

### How it was counted

- **The host's rates** are measured before each run by `benchmarks/host_limits.c`, on all cores: bare multiply-adds, reading memory in order, and TCP on loopback within a cache. One thread writes and syncs a file.
- **Arithmetic** is three products of 256 x 256 for each vertex and layer, two for the encoder, and a multiply-add for each edge, column, layer and direction. Guards and entry-wise work count as free.
- **Memory** is nine passes a layer over a matrix of 1.74 GB, and the edges twice, as if no neighbour's row ever missed the cache. No real order of the vertices allows that, so the true limit may be higher.
- **Links and disk** are the bytes that the run moved, and not the least possible. The disk's are the whole host's. The script now counts by process, and leaves out what agents read, which was 3.1 GB of 3.8 in the fourth run.
- **A phase** begins when the last machine has ended the one before, by the run's timeline. The 90% is the tenth machine of 11. Figures are rounded one by one.
- **Shares** are of a machine's three threads. Computing, sending and disk are `perf`'s samples at 99 Hz, by function. Sending is packing, frames' checksums and the kernel's TCP. Computing includes waiting for memory.
  Waiting for a core is the scheduler's count, and asleep is the rest. The nodes' timers include the wait for a core after waking, so they exceed it. The start's shares are of the host's cores, with every process.
- **Why last** names that in which the last machine most exceeded the median one: processor time that its edges and rows explain, processor time that they do not, waiting for a core, or sleep.
  It is last by 20 ms at most, which is near the samples' grain, so only the tally means anything.

### Why there is no tail

Machines meet in each of an epoch's 64 exchanges, so none can fall behind. A slow one shows there as the others' waiting. The exchanges' own tails add up to 0.24 s an epoch.

The mean machine waits 6.3 s an epoch for peers. Taking in each exchange the machine that waited least still gives 3.7 s, so **most of the waiting is not for one straggler:** all wait for each other's frames in turn.
The other 2.6 s are unevenness. The machine that waited least most often, in 49 of 192 exchanges, has 4.71M edges. The one that slept most has 4.30M.

## Hard cases

Each is one run on a host of that kind, with two epochs measured. Every run on the stand-in had the hash `70934b2b` at epoch 3. None hung, and none in this table stalled or passed a cap.

| case | an epoch, s | over the limit | long tails, s | computing | sending | waiting for a core | asleep | GB sent | `status`: typical, slowest 1%, ms | slowest save, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| the main job, as above | 45.7 | 5.2 | 0.09 | 66 | 15 | 7 | 12 | 176 | 33, 61 | 216 |
| **128 machines,** with a node of 800 MB each | 124.9 | 13.9 | 0.12 | 9 | 6 | 39 | 46 | 304 | 313, 692 | 2,893 |
| **256 nodes** of 420 MB on 128 machines | 114.2 | 11.4 | 0.15 | 10 | 6 | 43 | 40 | 314 | 299, 652 | 3,236 |
| **no communities** (`--mixing 1.0`) | 69.4 | 7.5 | 0.09 | 62 | 19 | 7 | 11 | 304 | 38, 73 | 336 |
| only hubs join communities (`--mixing 0`), as 19 x 2 | 31.2 | 3.4 | 0.05 | 65 | 4 | 10 | 21 | 31 | 32, 82 | 206 |
| **one machine held to one core** (`--slow m3`), once replanned | 50.9 | 5.9 | 0.09 | 52 | 14 | 18 | 16 | 194 | 33, 68 | 224 |

- **Many machines is the worst case.** Four machines share each core, so computing and sending cannot pass 25% there. The useful work stays the same: gathers and products take 839 core-seconds for 780.
  But TCP takes 590 for 110 and packing 331 for 119, though the bytes grow only 1.7 times. And 671 core-seconds are idle while threads queue for cores. A machine waits 83 s for peers, and the least in each exchange add up to 64 s.
- **There, processes other than nodes take 825 core-seconds an epoch,** a fifth of the host. Most of that is Stratum's own. A run of `main_job.py`, which nothing profiled, took 117.7 s for its second epoch.
  Over 40 s of it the nodes used 20.2 cores, the agents 3.5, etcd 0.7, `train` 0.6 and the coordinator 0.5. In the watched run, agents read 83 GB an epoch from the disk.
  That fits their reading every stored copy again after 5 s of rest, to find rot. Separate machines would each bear a 128th of the agents' part.
- **With no communities** the gathers take 753 core-seconds for 421, and sending 437 for 229. The four hubs of a million neighbours are in every case, and make no tail.
- **A slow machine** sets everyone's pace: epoch 2 took 82.7 s. The run then named it and moved to 10 partitions, 179 s after the command. The next epochs took 54.1, 50.7 and 51.1 s.
- **Links of 125 MB/s** (`benchmarks/capped_links.py`, 11 machines of 2 cores in network namespaces, with TLS) make an epoch 105.8 s. Bare TCP needs 85.3 s for the busiest machine's bytes, and its cores need 72.9 s.
  That is 1.24 times the floor for those bytes, so only fewer bytes would gain much. Nodes waited 32.6 s for links and 3.2 s for the disk. The planner had promised 209 s.

## What stands in the way of twice the limit

Twice the limit is 17.7 s, or 568 core-seconds. The table's epoch spends these:

| gathers | products | idle | packing | TCP | entry-wise work | the nodes' other work | other processes |
|---|---|---|---|---|---|---|---|
| 421 | 359 | 196 | 119 | 110 | 102 | 109 | 38 |

**Gathers and products alone take 780, which is 2.7 times the limit.** So free links and perfect coordination would not reach the aim.

- The products, with their binning, run at 61 GFLOP/s a core, which is 74% of bare multiply-adds. They can give at most 95 core-seconds.
- The gathers add up 3.3 TB of rows an epoch, 6.5 times what the limit counts for memory. Their time follows the share of edges that leave a community: 272, 421 and 753 core-seconds at none, a fifth and all, for nearly as many edges.
  In the last case they take in 143 GB/s, on a host that reads 111 GB/s from memory. So [memory holds them back](memory-is-the-limit.md), as far as can be told without hardware counters.
- Even the graph that is cut almost for free takes 3.4 times the limit, and its gathers and products 2.1 times.

We see no way to twice this limit in float32 on this host. In this order, what is left to gain:

1. **Fewer bytes for each neighbour's row, or fewer misses:** 421 core-seconds. [Narrower rows](int16.md) do the first, but change the bits.
2. **The cost of sending:** 229 core-seconds, and 921 on 128 machines, where it passes gathers and products together. For a large cluster this comes first. Each frame is smaller there, and we guess that its fixed cost is the cause.
3. **Waiting within exchanges:** 6.3 s an epoch, of which evener partitions could give at most 2.6 s.

Repeating or moving the last machines' work would gain nothing.

## What was not measured

- **Separate machines.** Each would have a memory bus of its own, which relieves the gathers, and real links, which cost far more than loopback. Earlier builds took [37 to 48 s](waiting.md) and [82 to 92 s](coded-totals.md) on 11 virtual machines.
  In one such run, equal partitions computed for 16 to 28 s of 42, as hosts took cores away. Emulated machines are all alike, so this page understates slow machines. They also use no TLS.
- The bytes that really come from memory, since the host has no hardware counters.
- The shares of the step and of a save, which are too short to sample, and the slowest 1% of saves at full size. A copy's time is that of its manifest, and may precede its sync.
- Faults, evaluation, trained weights, other precisions and other models. The script's limit is for GCNII in float32.
