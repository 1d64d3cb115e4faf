# Fewer instructions, on a host that is short of memory's bandwidth

**Decision.** The loops of gathers, chains and the packer were read as the compiler had made them, and what they did not need was taken out. Other partitions' sums for a wide total now go to a narrow part of it.
No bit changes, no guard is weaker, and frames have the same size.

**The main job on one host is 1.05 times as fast as b704d41e, where the goal was 1.35.** In turns on a quiet EPYC of 32 cores, its second epoch took 46.4, 43.0 and 40.6 s at 3f6bfa58, and 50.1, 45.1 and 43.4 s at b704d41e.
The host grew faster all along, which favours whichever ran second, so the true gain may be nearer to none. All six runs have the hash 96d8e6bf. Before these changes, at 6 layers, 78da0534 took 6% longer than b704d41e.

## What the changes gain

GCNII 4 x 256 on the stand-in as 11 x 1 with three threads each, in three turns on a quiet EPYC of 32 cores (Zen 3, AVX2). These are `perf`'s samples of the second epoch by function, as core-seconds a layer. Each is the median of three.

| | 78da0534 | after | delta-coded: 78da0534 | after |
|---|---|---|---|---|
| **seconds an epoch** | 6.04, 6.13, 5.86 | **6.10, 5.58, 5.66** | 6.82, 6.89, 6.59 | **6.32, 6.10, 6.31** |
| all that ran | 42.7 | 39.4 | 49.5 | 44.8 |
| sweeps | 7.7 | 6.9 | 7.1 | 6.0 |
| other lists | 5.7 | 5.2 | 4.8 | 4.4 |
| chains | 2.4 | 2.2 | 2.6 | 2.3 |
| packing | 1.5 | 1.2 | 5.6 | 4.7 |
| unpacking and adding | 1.8 | 1.8 | 4.6 | 4.0 |
| adding to wide totals | 0.4 | under 0.2 | | |
| *yardstick: products* | 10.1 | 10.0 | 10.8 | 10.7 |

**The changes were not timed one by one in the job,** as each is smaller than the spread of its runs. Each has a row of its own above. In cache, old and new code ran in 31 turns within one process, on a crowded Xeon. These are the medians of the new time over the old:

| change | AVX2 | AVX-512 |
|---|---|---|
| a sweep's loop decides nothing for each term, and its checksum stays in lanes for 512 sums | 0.81 to 0.83 | 0.69 to 0.74 |
| the same loop for lists of one to three terms | 0.80 to 0.93 | 0.91 to 0.94 |
| a chain finds an address only in the operation that needs it, and takes 32 bits of a gate at a time | 0.70 | 0.94 |
| plain packing; unpacking | 0.94 to 1.02; 0.85 | **1.08**; 0.89 to 0.94 |
| Rice's code alone | 0.93; 0.94 | 0.98; 0.98 |
| delta coding | 0.84 to 0.88; 0.85 | 0.87 to 0.98; 1.00 |

Plain packing then lost a stall that had a tenth of its samples, and was not timed again in this way. 33e1b5aa saves allocations and looks for zeros, at most 0.3 core-seconds by the profile, and no gain of its own is shown.

### What the compiler had done

- It added up a chain's accumulator before **every** operation, in case that was a store, which took an eighth of the chains' samples.
- Where it knew a shift's range, it made three instructions of one. `Lanes::opaque` hides a register from it, and mends both.
- It took 256 bits of a mask apart into sixteen words on the stack, for each of five operations on them.
- It fetched a four-byte argument with the 28 bytes around it. Such a load waits until all earlier stores have reached the cache.

### The narrow part

A vertex with 63 neighbours or more has a total of 64 bits. Such vertices also get the most partial sums, and each of those read and wrote 2 KB. But the owner knows how many of a vertex's terms are elsewhere.
If they are at most 63, their sums fit 32 bits, and go to the vertex's row of the result, which a wide total had left unused. The two parts are joined when the row is finished. The exchange's checksum covers both, as before.

## Many partitions, and delta coding

**With AVX2, delta coding costs as much as all products.** Plans for separate machines nearly always have it. These are single runs of 3 layers as 64 x 1, with `STRATUM_ISA=avx2` on five cores of a crowded Xeon:

| core-seconds a layer | packing | unpacking | gathers | chains | the kernel | *products* | all |
|---|---|---|---|---|---|---|---|
| 78da0534 | 7.7 | 6.7 | 6.8 | 2.5 | 6.7 | 11.1 | 57.4 |
| after | 6.7 | 5.5 | 5.0 | 2.3 | 6.3 | 12.0 | 52.6 |

A node's serial parts hardly show. As 11 x 1, its first thread had 1% more samples than the others.

The coder's profile is now flat, at about 3,000 instructions for a row at each end. Only the top ten bits of a value can be predicted, so a coder that models those in lanes of 16 bits might need half as many, by our count. That would be a new format, and was not built.

## What gave nothing

Trials 7638ed51 and 49a7d756, on the same host and job. An epoch's runs spread by 4% either way, and none of these lay outside that.

| trial | runs | result |
|---|---|---|
| chunks of 256 rows, and of 512, in place of 1,024 | 3; 1 | 5.73 to 5.91 s, and 5.70, for 5.58 to 6.10 |
| bands of 8,192 rows | 1 | 5.75 s |
| long lists in slices of 63 terms | 1 | 6.04 s |
| asking for totals 8 rows ahead; 1 row ahead, and not for the frame | 3 each | 5.41 to 5.57 s, and 5.20 to 5.59, for 5.33 to 5.71 |
| asking for totals with `prefetchw` | 3 | Unpacking takes 1.45 core-seconds for 1.65, and the epoch 5.37 to 5.65 s. |

Three ideas from a prototype in C were judged by the profile, and not built:

| idea | would save | against it |
|---|---|---|
| giant hubs' lists within the sweeps | about 1.6 | Their sums would end a link's list, and hold up their chunks' totals and pages until all bands are done. |
| rows padded to 1,152 bytes, with sweeps of 32 columns | nothing by itself in the prototype, and 1 to 2 after the above | Matrices grow by an eighth. |
| a packer that keeps the zeros, within a host | about 1.5 | The bytes that it adds cost about 1.4. It helps no separate machines. |

Running a chain's two passes a few rows at a time would keep them in the first-level cache. It was not tried, as a slip of some microseconds could then hit both alike.

## The first epoch

One run of an earlier build had taken 86 s for its first epoch, and 60 for later ones. In the records of the runs on separate machines at 78da0534, **the first epoch costs what the others do:**

| machines | runs | the first epoch, s | the second | GB in the first; in the second |
|---|---|---|---|---|
| 128 | 5 | 22.8, 23.4, 27.4, 30.4, 27.1 | 20.9, 24.1, 25.7, 35.1, 29.2 | 217; 200 to 209 |
| 11 | 8 | 56.4, 83.1, 67.6, 68.8, 58.2, 60.4, 68.1, 59.6 | 56.9, 73.8, 68.6, 70.6, 56.2, 67.8, 58.1, 56.5 | 173 to 183; 162 to 185 |

The means are 0.97 and 1.03 times the second's. From the last node's start to the first save takes at most 2 s more than that epoch. So nothing was changed. What comes before the nodes start is [another matter](start-up.md).

## Where the time goes

This is the middle run of 3f6bfa58, as 11 x 4, by `benchmarks/where_time_goes.py DATASET --epochs 2`. [Another page](where-the-time-goes.md#how-it-was-counted) says how it counts.
**The epoch takes 5.0 times its limit of 8.6 s,** which is 23.5 TFLOP at the host's 2.73 TFLOP/s. Shares are percentages of the machines' time up to the 90%.

| phase, by layers | half had finished, s | 90% | the last | long tail | computing | sending | disk | waiting for a core | asleep |
|---|---|---|---|---|---|---|---|---|---|
| start, once | 4.84 | 4.85 | 4.86 | 0.01 | | | | | |
| forward 0-8 | 4.63 | 4.65 | 4.66 | 0.01 | 67 | 17 | 0 | 7 | 8 |
| forward 9-16 | 4.48 | 4.51 | 4.52 | 0.01 | 65 | 20 | 0 | 7 | 8 |
| forward 17-24 | 4.88 | 4.92 | 4.93 | 0.01 | 63 | 21 | 0 | 8 | 9 |
| forward 25-33 | 4.72 | 4.73 | 4.73 | 0.00 | 64 | 20 | 0 | 7 | 9 |
| backward 25-33 | 5.77 | 5.77 | 5.78 | 0.00 | 71 | 15 | 0 | 7 | 7 |
| backward 17-24 | 6.36 | 6.37 | 6.37 | 0.00 | 70 | 16 | 0 | 8 | 5 |
| backward 9-16 | 6.39 | 6.40 | 6.40 | 0.00 | 70 | 15 | 0 | 8 | 7 |
| backward 0-8 | 5.72 | 5.73 | 5.73 | 0.00 | 74 | 12 | 0 | 7 | 7 |
| reduction and step | 0.03 | 0.03 | 0.03 | 0.00 | | | | | |
| **an epoch** | 42.98 | 43.11 | **43.14** | 0.03 | 68 | 17 | 0 | 7 | 7 |
| the same at b704d41e | 45.03 | 45.19 | 45.27 | 0.08 | 65 | 15 | 0 | 6 | 14 |

Nodes waited for peers 9% of the time, and for hand-offs 1%. In the nine phases, the last machine was last for waiting four times, for slower cores three times, and once each for more work and for lack of a core.
A typical exchange took 604 ms and the slowest 1% 862, and `stratum status` took 43 and 106.

| core-seconds an epoch | gathers | products | idle | TCP | packing | entry-wise | the nodes' other work | other processes |
|---|---|---|---|---|---|---|---|---|
| b704d41e | 415 | 352 | 209 | 114 | 112 | 97 | 106 | 38 |
| 3f6bfa58 | 452 | 338 | 125 | 120 | 118 | 79 | 105 | 35 |

Idle time has fallen by two fifths, and the gathers have taken up nearly half of that, as more threads now share the memory bus.

## What stands in the way

**Memory's bandwidth.** Delta coding adds 5.8 core-seconds a layer of arithmetic, and the gathers beside it then take 1.7 less. Likewise, chains that take 0.70 of their time in cache take 0.9 of it in the job.
Gathers and products alone take 22.6 core-seconds, and idle cores 5.9, where the goal allows 33 for everything. So it would take fewer bytes from memory, and none of the ideas above saves over 4%.
