# Leaving one host: what broke, and what the network costs

The results are in [docs/scaling.md](../docs/scaling.md). This is how they came about. All machines had 2 cores, and
their traffic went through tunnels that use those cores. Most figures are single runs of a few epochs.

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

Uncapped, [the curves](../docs/scaling.md#the-second-exchange) gained nothing from the present exchange. To see whether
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

## Still open

- **Mirrors' features are scattered on disk.** A node now reads them once and keeps them in memory, but still fetches
  them row by row. Holding them (6577197) took an epoch of one narrow layer with 135,550 mirrors from 2.1 core-seconds to 1.3, 1.6 and 1.6,
  in three turns with all files cached. With 1.2B edges they take 1.6 GB of sparse pages a machine. A spare needed 104 s to take over, about
  40 s of it for one thread to touch 13 GB of fresh memory.
- **The first epoch of a generation on 1,000 nodes is slow:** 73 s against 57.5 s, and earlier 94 to 108 s against 68 and 71.
  It moves 11% more bytes, since untrained weights leave fewer zeros. For the rest we suspect that each of its 25,000 connections
  has to warm up, and have not shown it.
- **The disk probe is far too hopeful.** It writes 4 MB and finds 1 to 4 GB/s. One machine that spills every layer
  was predicted at 43 s and took 85, so the planner's best one-stage plan was not the best. State `disk_rate`.
- **Traffic between few pairs is slower than predicted.** On a graph with almost no edges between communities, most
  bytes go between the few partitions that share a large one.
