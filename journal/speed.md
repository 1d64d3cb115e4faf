# The main job's speed

**On one host, float32 is 2.8 times as fast as PyG and up to 6% slower than 7221172, and int8 is 1.6 times as fast as float32.** The
work for [separate machines](waiting.md) gains nothing here, where links cost only a copy.

| seconds an epoch, in turns | 7221172 | float32 | int8 | PyG |
|---|---|---|---|---|
| 32 layers, ef3d3a8 | 44.9, 44.6 | 47.8, 44.2 | 28.9, 28.1 | does not fit |
| 8 layers, ef3d3a8 | 11.6 | 11.4 | 7.4 | 32.3 |
| 32 layers, 53497ae | 46.3, 44.6, 43.2 | 46.5, 47.1, 45.5 | 25.6, 26.8, 27.7 | |
| 8 layers, 53497ae | | 11.3, 10.1, 10.6 | 7.2, 6.7, 7.0 | 30.4, 30.0, 28.8 |

This is `benchmarks/main_job.py --epochs 3` on the full stand-in, on an idle AMD EPYC (Zen 3) with 32 virtual cores and AVX2 alone.
A figure is the mean of epochs 2 and 3 from new weights; PyG's 32.3 is its second epoch. The plans are the planner's own: 10 x 4 and
10 x 1 in float32, where the hashes are 7221172's, and 6 x 3 and 5 x 1 in int8. 53497ae still dithered int8's gradients, and
packed frames within a host as it did those between hosts. Later commits were not timed here.

**The aim of being no slower than 7221172 is missed at 32 layers:** the means are 3% and 4% longer, and four of the five turns were slower.

With VNNI (Zen 5, 8 layers), ef3d3a8 took 30.8 and 36.0 s in float32, and 8.5 and 14.9 s in int8. Other work held that host's load at 30 to 80,
so these show no ratio. [The page on precision](../docs/precision.md) has figures for VNNI on 8 cores.

## Earlier tuning

The first complete version (7f3bffa) was about twice as fast as PyG. A first round of tuning cut the processor's time by a fifth and
the epoch's by nothing. A second found out why, and the job then ran at 2.3 to 2.6 times PyG's speed.

## Side by side with PyG

At 636e023, on an otherwise idle Intel Xeon with 32 virtual cores. Stratum had 44 nodes of 2 GB on 11 emulated
machines, and its planner's own plan. Times are medians of a run's epochs.

| job | plan | Stratum | PyG | ratio |
|---|---|---|---|---|
| stand-in, GCNII 8 x 256 | 10 x 1 | 8.02 s | 19.70 s | 2.46 |
| stand-in, GCNII 32 x 256 | 10 x 4 | 33.31 s | does not fit | 1.04 of the cost a layer at 8 |
| no communities, GCNII 8 x 256 | 7 x 2 | 11.14 s | 19.66 s | 1.76 |
| stand-in, SAGE 8 x 256 | 9 x 2 | 8.22 s | 19.09 s | 2.32 |
| stand-in, GCNII 8 x 64 | 5 x 1 | 1.88 s | 4.30 s | 2.29 |
| Cora, GCNII 32 x 64, default cluster | 1 x 1 | 0.039 s | 0.052 s | 1.3 |

The first row is the median of three turns, the first of them beside a build. The next four are one run each.

| | seconds an epoch at 8 layers | | |
|---|---|---|---|
| after the first round, d407b5e | 9.54 | 9.56 | 9.17 |
| 636e023 | 8.03 | 7.61 | 8.02 |
| PyG | 20.12 | 19.70 | 18.26 |
| ratio | 2.51 | 2.59 | 2.28 |

PyG is the design's own tuned script, `pyg_peer.py`, which is not in the repository, or
`benchmarks/pyg_rival.py` for SAGE and Cora. The host's speed drifts: half an hour earlier
PyG took 23.4 s, so only figures taken in turns can be compared.

The 32-layer row is **108 saved epochs an hour**, over 30 epochs, with a build running on four cores for part of them.
The slowest took 1.07 times the median. The first was saved after 49.7 s, which is an epoch and 16 s.

Cora is at 82afaa1: 0.040 and 0.038 s, against 0.048 and 0.055 for PyG in the turns between. **That margin is thin.**
PyG's best in any run was 0.039 s, and 636e023 took 0.045 to 0.050. The difference was waking threads for a few
microseconds of work, twice a layer. **On 8 threads PyG is faster than Stratum.** Later, on the idle host, d217050 took
0.040 and 0.039 s, and PyG 0.029 and 0.028 on 8 threads, or 0.042 and 0.052 on all 32.

On an idle AMD EPYC with AVX2, in turns:

| seconds an epoch | 8 layers | 32 layers |
|---|---|---|
| baseline, 7f3bffa | 15.00, 15.81, 16.30 | 63.57, 61.29, 59.76 |
| 8766b70 | 11.96, 12.24, 12.66 | 52.56, 53.20, 52.28 |
| PyG | 31.97, 31.34, 30.91 | |

And later, when other tenants were taking its cores, most of all in the first two turns. PyG timed one epoch here.

| seconds an epoch | 8 layers | 32 layers |
|---|---|---|
| baseline, 7f3bffa | | 73.48, 65.82, 60.74 |
| 1159a5d | 12.66, 14.86, 11.48 | 64.27, 53.45, 47.50 |
| PyG | 39.34, 39.27, 31.37 | |

The last and quietest turn gives 2.73 times PyG's speed, and 76 saved epochs an hour.

After more guards against flipped bits were added, f66a9a5 took 32.7 s an epoch at 32 layers on the idle Xeon, over 5
epochs, which is 110 an hour. PyG was not timed again on an idle host. On the EPYC, in turns, with the same hashes:

| seconds an epoch | 32 layers |
|---|---|
| before the guards, 69d1ef6 | 49.31, 45.07, 42.57 |
| b7440ff | 46.46, 47.31, 43.05 |

And again after the last audit's fixes, which at 8 layers gives 2.82, 2.84 and 3.06 times PyG's speed:

| seconds an epoch | 8 layers | 32 layers |
|---|---|---|
| before them, 5b6302d | 11.99, 11.34, 12.02 | 50.07, 44.58, 41.62 |
| 02765c5 at 8 layers, c947cb6 at 32 | 11.99, 11.28, 10.46 | 48.52, 42.73, 42.11 |
| PyG | 33.87, 32.02, 32.04 | |

On the idle Xeon, one run each, db9541f took 31.72 s at 32 layers, which is 113 an hour. At 8 layers it took 7.70 s against
PyG's 19.38 (2.52 times), and without communities 11.46 s against 17.89 (1.56 times).

The quorum, the brake and etcd in memory cost nothing either. On the EPYC, in turns, with the same hashes:

| seconds an epoch | Stratum | beside it |
|---|---|---|
| 32 layers, 35e8be3 | 42.47, 43.60, 43.20 | 275209a: 46.69, 42.38, 45.31 |
| 8 layers, d70ffac | 13.02, 11.92, 11.23 | PyG: 36.93, 30.55, 33.04 (2.56 to 2.94 times) |
| the same without communities | 18.63, 16.06, 16.87 | PyG: 32.93, 31.78, 31.20 (1.77 to 1.98 times) |

## Each step

| step | gain | cost |
|---|---|---|
| first round (below) | 19% of the processor's time, none of the epoch's | |
| [passes in strips](strips.md), weights packed once | 7 of 135 core-seconds, mostly in the cheap loops | trays |
| [packed partial sums](all-to-all.md) | 17% of the bytes; level on one host | the planner counts bits |
| no pacing timers within a host | about 4 core-seconds | |
| threads that both send and receive | none by itself | links that do not block |
| more [checksums](silent-faults.md) | | all of them now take 2% |
| all of those together (8766b70), against d407b5e | EPYC: 12.59, 12.25, 12.59 s against 13.56, 14.19, 13.46. Xeon: 10.37 and 8.98 against 10.37 and 9.30 | |
| [keeping links free](all-to-all.md) (5699edd) | Xeon: 7.96 and 8.18 s, around a run of 10.00 without | a phase for the longest lists |

## Where the time goes

On the Xeon a layer costs about 28 core-seconds, and a tenth of the cores' time is idle. Shares of the busy time:

| | share | what limits it |
|---|---|---|
| gathering neighbours' rows | 29% | Memory. Bare, with 32 threads, a row of 1 KB takes 20 ns from the second-level cache, 55 from the third and 200 from memory. The job averages 80: about 55 for a partition's own vertices and 150 for others'. |
| dense products | 27% | The processor: 100 to 140 GFLOP/s a thread, where the bare kernel does 140 with all cores busy. |
| the kernel, nearly all TCP on loopback | 20% | 3.5 GB an exchange, each byte zeroed, copied in and copied out. |
| packing, adding partial sums, checksums, entry-by-entry work, binned sums | 24% | Mostly first touches. |

## The first round

Two layers on 10 x 1, on the idle EPYC, seconds an epoch, three runs each, taking turns:

| | exchange, then pass (595e4b8) | pass fused into the exchange (d256432) |
|---|---|---|
| rounds of 512 rows | 4.17, 4.38, 4.19 | 4.17, 4.07, 4.21 |
| rounds of 2,048 rows | 4.11, 4.25, 4.18 | **3.92, 3.94, 4.00** |
| sockets' buffers held to 192 KB | 4.47, 4.65, 4.66 | 4.45, 4.30, 4.43 |
| 2 threads a node, and not 4 | 5.08, 4.97, 4.83 | 4.54, 4.65, 4.65 |

The left column was d256432 with fusing turned off, which is how 595e4b8 runs; both have d256432's checksums.

- **Fusing** runs each tile's row-wise work as soon as its sums are complete. We expected 15 to 25%, from overlapping
  arithmetic with waiting for memory. It gave 0 to 6%. On a busy Xeon, with one or two threads a node, the commit was
  even 13 to 16% slower, checksums included. It stays because it wins on an idle machine with larger rounds.
- **Larger rounds** reuse a community's rows more often. We took 1,024 rows, since 2,048 doubles the buffers on a
  node that is within 20 MB of its cap.
- **Small socket buffers** were meant to keep data in flight inside the cache. They cost 7%: slack between
  partitions is worth more.
- **More threads**, to fill the idle 14%: 8 a node took 5.35 s against 4.87 s with 4 (Xeon, 4 layers), and left as
  much idle.
- **Fewer partitions**, 5 x 2 with 12 threads: 5.93 s. It moves only 7% fewer bytes once hand-offs count.
- **A scalar loop** in the weighted sum of matrices was worth 4% of the profile ([exact-sums](exact-sums.md)).

## What is left

The goal of about a second a layer is met on the Xeon, at 1.0, and not on the EPYC. **The goal of 3 times is missed.**
The profile shows no large item left, only these estimates, none built:

- Sending by `vmsplice` would save the kernel's zeroing and one copy, about 4%, but needs credits to know when a buffer
  is free.
- Six threads a node and rounds twice the size measured 3% and 2%. Each needs memory that the fullest node lacks.
- Hand-offs between stages take 3% of the main job, on one thread each way.
- The last layer needs only the training vertices' rows: about 6% at 8 layers, and 2% at 32.

![Seconds a layer, beside PyTorch Geometric](speed.png)
