# The main job's speed

The baseline was already about twice as fast as PyG, and **what was tried afterwards gained little.** This page says
where the time goes, so that the next attempt starts in the right place.

## Side by side with PyG

One run each, at a93f898, on an Intel Xeon with 32 virtual cores, about 3 of which other work kept busy for both
sides. Stratum had 44 nodes of 2 GB on 11 emulated machines, and its planner's own plan. Times are medians.

| job | plan | Stratum | PyG | ratio |
|---|---|---|---|---|
| stand-in, GCNII 8 x 256 | 10 x 1 | 11.62 s | 23.90 s | 2.06 |
| stand-in, GCNII 32 x 256 | 10 x 4 | 42.20 s | does not fit | 0.91 of the cost a layer at 8 |
| no communities, GCNII 4 x 256 | 6 x 1 | 6.54 s | 11.69 s | 1.79 |
| stand-in, SAGE 4 x 256 | 9 x 1 | 6.45 s | 13.53 s | 2.10 |
| stand-in, GCNII 8 x 64 | 6 x 1 | 2.42 s | 5.06 s | 2.09 |
| Cora, GCNII 32 x 64, default cluster | 1 x 1 | 0.046 s | 0.103 s | 2.2 |
| the same with dropout | 1 x 1 | 0.046 s | 0.196 s | 4.3 |

PyG is `pyg_peer.py`, or `benchmarks/pyg_rival.py` for SAGE and Cora. On Cora it is given its best time seen at any
number of threads; with all 32 it took 0.129 s and 0.93 s. The 32-layer job saved its first epoch after 53.9 s, which
is an epoch and 12 s. Over 30 epochs at width 64 the slowest took 1.08 times the median; that was not tried at 256.

On an idle AMD EPYC, taking turns, at 8 layers:

| | seconds an epoch, three runs |
|---|---|
| baseline, 7f3bffa | 17.13, 15.12, 16.49 |
| 7ce47b5 | 16.56, 14.26, 16.21 |
| PyG, after each of those | 33.62, 36.71, 38.06 |

So the ratio there is 2.03 to 2.57, and the gain over the baseline is within the noise. Likewise at 32 layers:

| | seconds an epoch | processor seconds for the whole run |
|---|---|---|
| baseline, 7f3bffa | 66.35, 63.78, 59.63 | 4,071, 3,607, 3,407 |
| 15944dd | 62.63, 58.75, 62.12 | 3,062, 2,848, 2,919 |

The work fell by 19%, and the time did not: about 23 cores are busy where 27 were. **That idleness is the first thing
to explain.** More threads do not fill it, so we suspect the fixed order of rounds. One list of 100,000 terms, for a
giant hub, holds up every later round on its link, and since fusing a worker that waits there also holds up a pass.

## Where the time goes

A layer costs about 33 core-seconds on the Xeon, and 14% of the cores' time is idle. Shares of a profile at 7ce47b5:

| | share | what limits it |
|---|---|---|
| dense products | 27% | The processor. One thread alone does 169 GFLOP/s, and about half that when all are busy, as pairs of virtual cores appear to share one real one. |
| gathering neighbours' rows | 24% | Memory: about 85 ns an edge, for a row of 1 KB. |
| TCP on loopback, with its checksums and wake-ups | about 22% | 4.2 GB an exchange, each byte zeroed by the kernel, copied in and copied out. |
| entry-by-entry work, adding partial sums, binned sums, checksums | the rest | Mostly the first touch of each tile. |

On the EPYC, halving the threads to 20 made exchanges only 10% slower. There they wait for memory's bandwidth.

## What was tried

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

The goal of 3 times, a second a layer, is missed: a layer takes 1.3 to 1.45 s. These are estimates, none built:

- The four largest hubs each read 60% of a matrix again, about 4 GB an exchange. Summing for them while each tile is
  in cache would save up to a seventh of an exchange's memory traffic, on graphs that have such hubs.
- Sending by `vmsplice` would save the kernel's zeroing and one copy, 5% of the profile, but needs credits to know
  when a buffer is free.
- Packing short partial sums into 28 bits would save an eighth of the bytes, which matters most on real links
  ([scale](scale.md)).
- The last layer needs only the training vertices' rows: about 6% at 8 layers, and 2% at 32.
