# Leaving one host: what broke, and what the network costs

The present results are in [docs/scaling.md](../docs/scaling.md) and [docs/halvard.md](../docs/halvard.md). This is how they came about, and what earlier builds
measured. Traffic went through tunnels that use the machines' own cores. Most figures are single runs of a few epochs.

## On 11 and 128 machines, against 0.2.0

`benchmarks/on_machines.py` ran 78da0534 and release 0.2.0 in turns, with the defaults, from new weights. A cell has the seconds of each epoch after the first, and semicolons part the runs.
All runs of one precision gave the same bits.

| machines | precision | 78da0534 | 0.2.0 | means | GB an epoch | bare TCP, MB/s |
|---|---|---|---|---|---|---|
| 11 | float32 | 69.7, 67.0; 68.3, 83.5; 68.5, 61.1 | 73.4, 70.1; 67.9, 67.2; 72.3, 69.0 | **69.7** and 70.0 | 110 | 171 to 205 |
| 128 | float32 | 20.8, 21.3, 23.0, 29.4; 25.6, 27.9; 35.0, 24.9 | 49.6, 46.6; 58.1, 73.1; 71.3, 77.2 | **26.8** and 62.6 | 200 | 63 to 139 |
| 128 | int8 | 20.8, 24.8 | 30.7, 25.9 | **22.8** and 28.3 | 46 | 75 to 101 |

So 128 machines are 2.6 times as fast as 11, which is **an efficiency of 22%**, and their cores are idle for two thirds of the time. Most of those plans used 126 machines.
The planner promised 66 to 71 s on 11 machines and 23 to 26 s on 128, but only 10 s for int8. Links differ: 11 machines whose links carried 286 MB/s took 48 to 60 s.
[Another page](shares-follow-speed.md#where-the-time-goes) shows where the time goes.

## From 8 to 32 machines, in two precisions

These and the 1,000 nodes below were measured at ef3d3a8, on virtual machines of 4 cores and 16 GB, without the [guards against flipped bits](bugs/flipped-bit-in-hand.md), which cost time.
Plain TCP among all machines carried 228 MB/s. Only the submitter had the dataset, the links were probed, replanning was off, and every epoch was saved.
Each row is one run of three epochs, without the first. Up to four ran at once, on separate machines of one network, and such machines differ in speed.
The grid and the prediction are the planner's own. *GB a link* is what the busiest machine sends in an epoch, and *cut allows* is the efficiency
that those bytes alone would give.

![Seconds an epoch against machines, measured and predicted](scaling.png)

| precision | machines | grid | epoch | predicted | error | efficiency | GB a link | cut allows |
|---|---|---|---|---|---|---|---|---|
| float32 | 8 | 8x4 | 92.5 s | 69.0 s | -25% | 100% | 14.6 | 100% |
| | 16 | 16x3 | 41.3 s | 37.0 s | -10% | 112% | 9.5 | 77% |
| | 32 | 32x2 | 30.0 s | 26.3 s | -12% | 77% | 6.0 | 60% |
| int8 | 8 | 8x3 | 30.3 s | 26.6 s | -12% | 100% | 4.2 | 100% |
| | 16 | 16x1 | 22.1 s | 17.4 s | -21% | 68% | 2.8 | 74% |
| | 32 | 32x1 | 15.8 s | 13.1 s | -17% | 48% | 1.8 | 59% |

**The aim of 70% from 8 to 32 machines is missed in int8, and float32's 77% does not show that it is met.** Its run on 8 machines spilled to disk and moved only
157 MB/s a link, where the run on 16 moved 229. From 16 to 32 machines the efficiency is about 70% in both precisions.

The cut is the limit. A fifth of the stand-in's edges lead anywhere at all. With few partitions, a vertex's far neighbours share a partition, and so a
partial sum, but with many they seldom do. On 32 machines about two thirds of an epoch are spent waiting for links.

All runs of one precision have the same bits in all three epochs, though none was checked against `stratum reference`. None stalled. Memory was predicted
2% to 4% too high. The expected bytes, which are a mean over the run, were 2% to 11% above those of its last epoch.

### 1,000 nodes on 50 of those machines

The same job in float32, pinned to 50 partitions by 20 stages on 50 of those machines, has the same bits as the runs above.

| | measured | predicted |
|---|---|---|
| from the command until the nodes had started | 17 s | |
| an epoch, after the first | **32.4 s** | 25.2 s |
| the fullest node | 302 MB | 344 MB |
| bytes in each of the three epochs | 428, 402 and 390 GB | 398 GB, at most 455 |

There was no stall. The first epoch took 39.5 s and moved 8% more bytes than the later ones. [Another page](packets.md) has
faults at this size, and [halvard.md](../docs/halvard.md#a-tenth-of-it-measured) has a graph of 1.25B edges.

## A tenth of Halvard, twice

Both runs were GCNII 48 x 256 in int8 on 40M vertices, with 64 machines of 4 cores on offer. The second, and the curves from 8 to 32 machines, ran at `ef3d3a8`. The graphs came
from different generators with much the same recipe, and the machines were not the same, so the comparison is rough.

| | before delta coding | at `ef3d3a8` |
|---|---|---|
| edges, features | 1.2B, 32 | 1.25B, 96 |
| an epoch; predicted | 617 and 661 s; 388 s | 400, 399 and 416 s; 213 s |
| bytes an epoch; their share of the bound | 4.6 TB; 84% | 2.9 TB; 52% |
| a link as probed; as training used it | 310 MB/s; 120 MB/s | 399 MB/s; 118 MB/s |
| from losing a machine to resuming | 109 s | 135 s |
| epochs saved; recomputed | 2; none | 3; one, on 61 x 1, with the same bits |

The weights' hashes began with `7f7da19b9aa2`, `6265290063f8` and `515f79b45b0f`, and the dataset's fingerprint with `ef0d5ab0bd55`. The machine that we destroyed was
one of the two busiest, and epochs were no shorter without it.

- **The whole gain is in bytes.** A link moved as much a second as before, about half of bare TCP's 228 MB/s.
- **The new model of time did no better here.** The mean machine had 1.4 of its 4 cores idle, and lost between 0.1 and 0.8 to other tenants. The
  least that any node waited for links was 89 s, and the mean was 190 s, so slow machines explain part of the waiting and not all.
- **`stratum generate` holds the features twice,** once as its source. A source with features in int8 (`benchmarks/large_standin.py`), kept in memory, let the
  same disk take three times as many.
- **Mirrors were chosen by degree,** since 18M are too many to [list](mirrors.md#left-undone).

The sections that follow had machines of 2 cores, unless they say otherwise.

## Wrong guess: 1,000 nodes would break the control plane

We expected to spend our time on connection storms, false stalls and a busy coordinator. The first try, at
`810e12a`, trained 31 s after the command and saved the reference's bits. Control traffic is by machine, and the
number of nodes hardly shows in it. What broke was elsewhere.

## A deep pipeline did not pipeline

The hard case for memory, 32 stages at staleness 7, was predicted at 19 s a batch and took 71 to 77 s, with links and
cores mostly idle. [The schedule was at fault](pipeline.md#how-many-batches-a-stage-holds). Since `25e6a9e`, stage *s* of *S*
holds ceil((*k* + 1)(*S* - *s*) / *S*) batches, which makes *k* + 1 equal runs of stages, and the planner prices a pipeline by
its slowest run. The same job has since taken 12 and 13.5 s a batch.

The same commit lets the first stage run further ahead of the last saved epoch. Later stages vouch for an epoch only
when the batches in flight have reached them, which by itself used up the four epochs allowed. We did not measure
that part alone. The price of that order remains: a pipeline's first epoch is saved after about 11 batches' time.

## Measuring a link

A plan is priced by its slowest link, so among 50 machines it was priced by the unluckiest measurement. The bare rate
is from `benchmarks/bare_link.py`: plain TCP from every machine to every other.

| probe | capped links, bare 118-122 MB/s | uncapped, bare 215-251 MB/s |
|---|---|---|
| one stream, 24 MB | 55-117 | 103-319 |
| one stream for a second, once warm (`347fd93`) | 78-116 | 77-201 |
| eight streams from eight machines (`b40925e`) | not run | 150-368 |
| the same, and rates within 1.5 times the median count as the median (`c8493f5`) | 117-120 | 204-252, and once 115 |

We first blamed TCP's slow start, and the second row shows that it was not that. One stream does not fill these
links. With that probe, 50 x 1 was predicted at 136 s and took 68.

One bad measurement still did harm. On 32 machines one link measured 115 MB/s and the others 243. The planner filled
machines in the order of their names, so to avoid the 16th it used only 14, and took 112 s an epoch. The point in
the curve is a second run, whose probe found no slow link. Machines are now filled fastest link first, which has
not been tried on real ones.

## The share of the link that an exchange reaches

Bytes that the mean machine sent, over its seconds in exchanges, before passes were fused into them.

| | bare | exchange | share |
|---|---|---|---|
| 16 x 1, uncapped, 8 layers | 225 MB/s | 204 MB/s | 91% |
| 16 x 1, uncapped, 32 layers, other machines | 225 MB/s | 145 MB/s | 64% |
| 32 x 2, uncapped | 225 MB/s | 160 MB/s | 71% |
| 50 x 1, uncapped | 225 MB/s | 128 MB/s | 57% |
| **16 x 1, links capped at 1 Gbit/s** | 121 MB/s | 77 MB/s | **64%** |

The bare rate was not measured on the very machines of the first row, and machines differ by up to a factor of two.
The capped row is the one to trust.

**Wrong guess: congestion control.** BBR had cost a third on loopback. On capped links, 8 layers took 14.3 s with
CUBIC, 15.5 s with Reno and no slow start after idling, and 14.8 s with BBR (a quarter of its 32 layers).

Sampling a machine's counters every 40 ms showed about 0.5 s at the link's rate, and then 0.3 s of tail and silence,
in every exchange. Totals were even to within 4%, but each phase waits for its last connection, and the next begins
with two round trips for the grids. At 50 partitions the cut is uneven as well: the fullest of the first 16 received
115,000 rows where most received 83,000.

Fusing passes into exchanges hides some of the computing, so on capped links a whole epoch now runs at 68% of the
link's rate, where it ran at 60%. Uncapped, the link competes for the cores, and little changed:

| seconds an epoch | capped, 16 x 1 | stand-in on 8 | on 16 | on 32 | on 64 |
|---|---|---|---|---|---|
| before | 59.2 | 177.9 | 112.2 | 71.6 | 59.1 |
| fused | 51.9 | 175.3 | 107.2 | 73.7 | 50.7 |

The tail had another cause, and the share is now higher: see [all-to-all](all-to-all.md). That page's job on 8 capped
machines was run again at `b7440ff`, on four cores of each. It took 13.38, 13.61 and 13.44 s an epoch, which is **85%** of
the bare 120 MB/s, with the same hashes. At `02765c5` it took 13.73, 13.31 and 13.47 s, or 85% again. At `c947cb6`, on
other machines, it took 16.02, 15.74 and 14.43 s, and the median is **74%** of their 118 MB/s. Those two commits differ only
in how stalls are told, so we blame the machines. At `d70ffac`, which brakes crowded links, it took 13.66, 13.70, 13.39 and 13.46 s
for 1.37 GB a link, which is **85%** of 119 MB/s (`real_machines.py --layers 8` as 8 x 1, on the stand-in at a quarter of its size).

Uncapped, [the curves](#the-second-exchange) gained nothing from the present exchange. To see whether
the work on [crowded links](crowded-links.md) had cost speed, two points were also run with the build before it, on the same
machines. That took 31.6 s against 29.1 on 16, and 34.2 s against 40.6 on 32, where the planner had left one machine out. Single
runs that differ both ways settle nothing.

## How bad a network may be

The rule that gives up a trickling link ([telling](telling.md)) was suspected of ending healthy generations. So two
builds ran side by side, with no faults, each as 32 x 1 on the same 8 machines. That is 224 connections a machine, with
BBR and packets of up to 60 kB. Epochs and stalls, from one try each:

| each machine's link | seconds | without the rule (`82afaa1`) | with it (`c50cb7e`) |
|---|---|---|---|
| 100 ms round trip, 2% loss | 80 | 11, 0 | 8, 1 |
| the same, 5% loss | 70 | 7, 0 | 6, 0 |
| 200 Mbit/s | 40 | 13, 0 | 13, 0 |
| 100 Mbit/s | 45 | 6, 0 | 6, 0 |
| 50 Mbit/s | 70 | 2, 5 | **0, 11** |

Since `94f94f5` the rule holds only after an epoch in which no link stuck. At 50 Mbit/s it then fired once, but the older
limit of 6 s ended the next eleven generations, while the build beside it had no stall. Started cold, it saved nothing in
two minutes and the other saved five epochs. That looked like a regression. But each alone at 25 Mbit/s saved nothing in
75 s, with 7 and 9 stalls, so the limit is an old one. We think that whichever run trips first is starved by the other.
What was done about it is in [crowded-links.md](crowded-links.md).

## Earlier curves, on machines of 4 cores

These are from before delta coding, listed mirrors and dithered gradients.
A generated graph of the stand-in's size (1.7M vertices, 48.5M edges) and GCNII 32 x 256, on virtual machines of **4 cores and 16 GB**,
with nodes capped at 2 GB. Only the submitter had the dataset, the links were probed, replanning was off, and every epoch was saved.
Each row is one run of three epochs, without the first, and other runs shared the network.

| precision | machines | grid | epoch | predicted | error | efficiency | GB an epoch |
|---|---|---|---|---|---|---|---|
| int8 | 8 | 8x3 | 41.8 s | 30.0 s | -28% | 100% | 56 |
| | 16 | 16x2 | 32.6 s | 26.3 s | -19% | 64% | 73 |
| | 32 | 32x1 | 23.5 s | 17.2 s | -27% | 44% | 86 |
| float32, its first epoch only | 8 | 8x4 | 115 s | 91 s | -21% | | 195 |
| float32, **1,000 nodes** | 50 | 50x20 | 57.5 s | 40.0 s | -30% | | 457 |

The int8 runs have the same bits as each other, and so has the first epoch of the two in float32. None was checked against
`stratum reference`. **The aim of 70% from 8 to 32 machines is missed**: the bytes grow by half, and on 32 machines three fifths of an
epoch are spent waiting for links. The planner expects too much, we think because it probes the links for only a second.

The 1,000 nodes had loaded after 35 s, none passed 321 MB (359 predicted), and there was no stall. Their first epoch took 73 s, 27%
longer than a later one, and moved 11% more bytes. We have not found the rest of that.

## Earlier curves, on machines of 2 cores

It all ran on separate virtual machines with **2 cores (AMD EPYC), 8 GB, and a link of about 225 MB/s** each
way, whose traffic also uses those cores. Agents were started by hand, only the submitter had the dataset, nodes were
capped at 2 GB, and every epoch was saved. Machines differed in speed by up to a factor of two, and each figure is
one run of a few epochs, without the first. The model is GCNII 32 x 256 unless another is named.

On such machines **the links set the pace**, and the planner knows it.

Each point is the planner's own plan and prediction, made before the run from its own measurements, at `d279a08`.
*GB a link* is what the busiest machine sends in an epoch. *Cut allows* is the efficiency that those bytes alone
would give. Bytes were predicted within 0.02%, and memory 2% to 3% too high. Partial sums have since been packed into
17% fewer bytes and links are used better ([all-to-all](all-to-all.md)). Most points were [run again](#the-second-exchange) since, and were no faster.

### The same job on more machines

| machines | grid | epoch | predicted | error | efficiency | GB a link | cut allows |
|---|---|---|---|---|---|---|---|
| 8 | 8x4 | 175.3 s | 174.3 s | -1% | 100% | 26.6 | 100% |
| 16 | 16x3 | 107.2 s | 115.2 s | +7% | 82% | 17.7 | 75% |
| 32 | 32x2 | 73.7 s | 69.0 s | -6% | 59% | 10.9 | 61% |
| 64 | 64x1 | 50.7 s | 53.0 s | +4% | 43% | 7.9 | 42% |

All four have the same bits. An earlier try on 32 machines took 112 s, because one link measured slow and the planner
used only 14 ([above](#measuring-a-link)).

### A job that grows with the machines

The stand-in at an eighth of its size on 8 machines, up to its full size on 64.

| machines | grid | epoch | predicted | error | efficiency | GB a link | cut allows |
|---|---|---|---|---|---|---|---|
| 8 | 8x1 | 21.3 s | 22.7 s | +7% | 100% | 3.3 | 100% |
| 16 | 16x1 | 29.1 s | 32.7 s | +13% | 73% | 4.3 | 76% |
| 32 | 32x1 | 35.5 s | 34.9 s | -2% | 60% | 5.5 | 60% |
| 64 | 64x1 | 50.7 s | 53.0 s | +4% | 42% | 7.9 | 42% |

**The aim of 70% from 8 to 32 machines is missed, at 60%, and the cut is the reason.** A fifth of the stand-in's
edges lead anywhere at all. With few partitions, a vertex's far neighbours share a partition, and so a partial sum.
With many they seldom do, so each machine sends more for the same number of vertices.

With `--mixing 0.02` few edges leave their community. Epochs are much shorter but scale no better, since the largest
communities no longer fit one partition. The planner is least accurate here.

| machines | grid | epoch | predicted | error | efficiency | GB a link | cut allows |
|---|---|---|---|---|---|---|---|
| 8 | 8x1 | 9.4 s | 6.1 s | -35% | 100% | 0.8 | 100% |
| 16 | 12x1 | 14.7 s | 11.0 s | -25% | 64% | 1.5 | 54% |
| 32 | 32x1 | 20.4 s | 20.6 s | +1% | 46% | 2.5 | 31% |

### The second exchange

Eight points were run again, the rows of 8 and 64 machines at `02765c5`, and the others at `c947cb6` on another set of
machines. Plain TCP carried only about 180 MB/s on that set. Except on 64, other jobs ran on neighbouring machines.

| job | machines | grid | epoch | at `d279a08` | predicted | error | GB a link |
|---|---|---|---|---|---|---|---|
| the stand-in | 8 | 8x4 | 218.7 s | 175.3 s | 127.5 s | -42% | 22.4 |
| | 16 | 16x3 | 112.8 s | 107.2 s | 89.0 s | -21% | 15.0 |
| | 32 | 31x2 | 76.6 s | 73.7 s | 58.4 s | -24% | 9.6 |
| | 64 | 62x2 | 53.8 s | 50.7 s | 42.6 s | -21% | 6.9 |
| growing with the machines | 8 | 8x1 | 19.0 s | 21.3 s | 16.3 s | -14% | 2.9 |
| | 16 | 16x1 | 29.1 s | 29.1 s | 24.8 s | -15% | 3.8 |
| | 32 | 31x1 | 40.6 s | 35.5 s | 30.9 s | -24% | 4.9 |
| with `--mixing 0.02` | 8 | 8x1 | 7.6 s | 9.4 s | 4.3 s | -44% | 0.7 |

The first row is a single epoch, and the one before it took 174 s. Every run had the same bits as before, and no stall.
Links carry 11% to 16% fewer bytes, which were predicted within 0.03%. But **epochs were no shorter on the whole, and the
planner expected too much of such machines, by a fifth as a rule.** Slower links may explain the first; we did not show it.

### 1,000 nodes

The stand-in job as 50 partitions by 20 stages, on 50 machines, in two runs. Training began 31 s and 58 s after
`stratum train`, fetching the data included. An epoch took 68 s and 71 s (the second was predicted at 67), but the
first after any start took 94 to 108 s. The first two epochs were checked against `stratum reference` on an Intel
host, and have its bits. A destroyed machine and two kinds of cut were each reported within 6.1 s and recovered from
([real-machines.md](real-machines.md)).

A third run, of two epochs, had the second exchange (`82afaa1`). Both had the reference's bits, and a destroyed machine
was reported in 5.9 s. Each was the first after a start, and took 100 s and 102 s. By the kernel's count no node
passed 277 MB.

A fourth, at `b7440ff`, was the same grid on **25 machines of 4 cores**, as 50 were not to be had. Its two epochs took 97 s
and 107 s, and had the reference's bits. A destroyed machine, a cut link and a frozen machine were each reported within
5.8 s, and there was no other stall.

Three more were on 50 machines again, at `d217050`, `02765c5` and `c947cb6`. Their six epochs, each the first after a start,
took 91 s to 120 s and had the reference's bits. Each of 13 faults was reported within 6.2 s, and there was no other stall.

At `d70ffac` a smaller job on the same grid and as many machines passed all the audit's checks: 101 epochs, through five faults
that included a blackout.

The busiest process of each kind, over 10 s of training on 50 machines, before that exchange:

| | 50 nodes | 250 nodes | 1,000 nodes |
|---|---|---|---|
| a node's connections | 49 | 51 | 51 |
| a node's threads | 7 | 7 | 7 |
| data in a node's sockets, held by the kernel | 79 MB | 97 MB | 79 MB |
| an agent's connections | 106 | 106 | 108 |
| an agent's messages a second, in and out | 212 | 206 | 216 |
| an agent's share of a core, and memory | 4%, 352 MB | 4%, 270 MB | 5%, 361 MB |
| the coordinator's connections | 103 | 103 | 105 |
| its messages a second, in and out | 199 | 202 | 198 |
| its share of a core, and memory | 4%, 25 MB | 4%, 26 MB | 3%, 26 MB |
| an etcd member's packets a second | 1,849 | 1,504 | 1,554 |
| its share of a core, and memory | 16%, 62 MB | 15%, 61 MB | 16%, 65 MB |

None of it grows with the nodes. A node had a connection for each partition, and now has one each way, so they grow with the machines only as
long as a plan has no more partitions than machines. The planner prefers such plans, and does not insist: these were
pinned. A node's own buffers belong to its threads, and for each peer it budgets 96 KiB, or 256 KiB with TLS, and a
window of 256 KiB to 4 MiB. Windows of over 1 MiB add up to at most 12 MiB.

### Stages on slow links

The stand-in at a quarter of its size, on 16 machines whose links were capped at 1 Gbit/s. This table is older
than the second exchange, and was not run again.

| plan | staleness | epoch | predicted |
|---|---|---|---|
| **2 x 8, the planner's** | 7 | **24.5 s** | 27.2 s |
| 16 x 1 | 0 | 51.9 s | 53.8 s |
| 8 x 1 | 0 | 68.1 s | 89.2 s |
| 4 x 1 | 0 | 88.9 s | 115.5 s |
| 2 x 1 | 0 | 112.8 s | 120.4 s |
| 1 x 1, spilling: the planner's, with one stage pinned | 0 | 84.9 s | 43.1 s |
| the same | 7 | 95.5 s | 43.1 s |

The pipeline saves **2.1 times** as many epochs an hour as the best plan with one stage, which staleness cannot speed
up. The rows for 8, 4 and 2 partitions ran on other machines of the same kind. Stale epochs teach less than exact
ones, so read [docs/staleness.md](../docs/staleness.md) before choosing this.

With one stage, an epoch ran at 68% of the rate that plain TCP reaches on the same links, 121 MB/s. The second
exchange reached 85% on three sets of 8 machines (`b7440ff`, `02765c5`, `d70ffac`), and 74% on a fourth (`c947cb6`).

**A network can be too slow.** Runs trained with 5% of packets lost
([above](#how-bad-a-network-may-be)), and on one host with 10 kB/s for each connection. But
four jobs that shared 25 Mbit/s a machine each reported a stall every 10 to 20 s, though they lost no work. At 100 Mbit/s they
reported none ([reconnecting.md](reconnecting.md)).

### Larger and deeper

| | graph | model | machines, grid | epoch | predicted | result |
|---|---|---|---|---|---|---|
| largest | 34M vertices, **974M edges**, 32 features | GCNII 8 x 128 | 72, 72 x 4 | 203 s | 138 s | loss 3.47, then 3.41; 1.59 GB a node at most |
| deepest | the stand-in at a tenth | **GCNII 48 x 256** | 8, 8 x 1 | 30.1 s | 28.5 s | 88.1% on the test vertices after 40 epochs |

Generating and importing the largest took 20 minutes on 8 cores, and planning 53 s in 1.1 GB. The submitter sent
9.9 GB in all, about the dataset's size, and the nodes had loaded 71 s after the plan. It ran for two epochs, and no
reference could check its bits. About 50 s of each epoch went on reading mirrors' features, which nodes now keep
in memory.

## Still open

- **Mirrors' features are scattered on disk.** A node reads them once and keeps them in memory, but its machine still fetches
  them row by row. With 1.25B edges a machine's cache took 4 GB for about 0.5 GB of data, and fetching was about 80 s of each load.
- **The first epoch of a generation on 1,000 nodes is slow:** 39.5 s against 35.3 and 33.8 by the log. It moves 8% more bytes, since untrained
  weights leave fewer zeros. For the rest we suspect that each of its connections has to warm up, and have not shown it.
- **The disk probe is far too hopeful.** It writes 4 MB and finds 1 to 4 GB/s. One machine that spills every layer
  was predicted at 43 s and took 85, so the planner's best one-stage plan was not the best. State `disk_rate`.
- **Traffic between few pairs is slower than predicted.** On a graph with almost no edges between communities, most
  bytes go between the few partitions that share a large one.
