# On 32 cores, memory is the limit

**Decision.** A partition's own terms are summed for a *band* of up to 16,384 rows at a time, in *sweeps* of 64 columns (`node/src/bands.rs`). Tiles' shares of a large gradient are set aside and binned twelve at a time (`node/src/shares.rs`).
Both move fewer bytes between memory and the cores. No bit of any result changed.

**The main job is still only 1.11 times as fast as at 075f0b3, where the aim is 1.5.** `benchmarks/main_job.py --epochs 3` on 075f0b3's import, in turns, on an idle EPYC of 32 cores. Seconds, for every run:

| | 075f0b3 | dc4634fd |
|---|---|---|
| **an epoch** | 51.4, 46.9, 47.1 | 44.3, 42.6, 40.8 |
| forward and backward work in the last | 42.2, 38.2, 37.5 | 37.0, 36.6, 32.0 |
| waiting for links | 7.6, 7.2, 7.3 | 7.1, 6.9, 6.6 |
| to the first saved epoch, less one epoch | 31.1, 15.3, 14.0 | 14.6, 9.1, 8.5 |

Every run ended with the [baseline's](baseline.md) hash. The pairs give 1.16, 1.10 and 1.15. The [round before](second-round-of-speed.md) had 1.10, 1.06 and 1.21, on a host that was an eighth slower.
**So these runs do not show that the changes speed up the whole job,** and it was not timed against their parent. They stay for the smaller measurements below.

A C program does a layer's gathers, products and streams as 11 partitions would, on a graph drawn like the stand-in, with no links and no guards. Its gathers, products and gradients took 14.6, 6.8 and 5.3 core-seconds where the job's took 13.2, 6.8 and 5.3.
A variant takes it two seconds to try, so it decided the design. Core-seconds a layer on an idle EPYC (Zen 3, AVX2, 32 virtual cores), as means of two turns:

| | others' lists | own lists | gradient | all |
|---|---|---|---|---|
| as it was, first and last | 4.7 | 10.5, 10.4 | 6.6, 6.1 | 32.3, 31.6 |
| sweeps of 64 columns within a round of 1,024 rows | 4.6 | 9.5 | 6.3 | 30.9 |
| within rounds of 2,048; of 4,096 | 4.4; 4.5 | 8.8; 8.9 | 5.8 | 29.4; 30.4 |
| in bands of 4,096; 8,192; **16,384** | 4.4; 4.4; 4.2 | 8.3; 7.9; 7.7 | 6.1; 6.0; 5.8 | 29.6; 28.7; **28.1** |
| bands of 8,192 with sweeps of 32 columns; of 16 | 4.2; 3.8 | 8.7; 12.3 | 5.7; 5.5 | 28.6; 31.1 |
| bands of 8,192, all before the first round | 4.1 | 8.6 | 5.8 | 28.8 |
| bands of 8,192, **the gradient's operands packed by block, and its shares set aside** | 4.1 | 7.6 | 4.9 | **26.9** |

In the job, each function's core-seconds a layer by `perf`, for 8 layers as 11 x 1. These are single runs, on such hosts at different times, so the products are given as a yardstick:

| | gathers | gradient, with its binning | packing and unpacking | other products |
|---|---|---|---|---|
| f6e02ef3, as 11 x 4 | 13.2, and about 0.8 to read the rows under the totals | 5.3 | 2.7 | 6.8 |
| the gradient's operands packed by block | 12.0, and that | 5.3 | 2.6 | 7.2 |
| and bands, which read those rows too, and shares set aside | 11.4 | 5.0 | 2.5 | 7.0 |
| and a band's lists found within its kernel, four blocks of chains set up at once, and whole pieces packed without compressing | 10.6 | 4.4 | 2.5 | 6.5 |

The changes to packing gained too little to see.

## The host

Two [rounds](second-round-of-speed.md) of faster kernels had gained little on 32 cores. For each thread, with so many at work:

| | 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| multiply-adds, GFLOP/s, at a steady 3.2 GHz | 101 | 101 | 90 | 75 |
| reading memory in order, GB/s | 21.6 | 10.4 | 6.1 | 3.6 |
| writing it; past the caches | 18; 22 | 6.4; 10.9 | 3.7; 5.7 | 2.1; 3.1 |
| random rows of 1 KB among 4 MB | 53 | 48 | 44 | 22 |
| among 16 MB | 44 | 21 | 10 | 4.0 |
| among 192 MB; the same on small pages | 13.1; 12.9 | 7.5; 7.4 | 5.5; 6.0 | 3.5; 3.5 |

So some virtual cores are threads of one core, which costs a quarter. But a byte from memory costs six times what it does alone, since all cores together get 115 GB/s. The job's matrices are on huge pages, and that hardly matters.

The C program took 27.8 core-seconds. **With no products at all it still took 20.8,** and with every neighbour's row in cache 14.7. On 16 and 8 threads it took 18.0 and 14.7.
That puts a layer at about 70 GB of traffic, before the links' copies. At that rate a line survives in the shared cache for about a millisecond, by our estimate, which is less than a tile's backward pass takes.
So even the binned sums, 1.1 MB for each thread, went to memory and back for every tile. Leaving them out saved 2.1 core-seconds, half of it in other functions.
Conversely, packing the gradient's operands saved 0.9 there and only 0.2 in all: the gathers then waited longer.

After the changes the program takes 24.6 where it took 28.6, and 17.5 with no products. Others' lists are at their floor: a fifth of the edges go anywhere, and each of those is a row from memory.

## Where a whole layer still goes

The main job with nearly all of these changes, in one profiled epoch of 47.5 s. Core-seconds a layer:

| gathers | idle | products | gradients | the kernel | packing | chains | CRC | copies | all else |
|---|---|---|---|---|---|---|---|---|---|
| 11.9 | 7.6 | 7.1 | 4.4 | 5.7 | 2.9 | 1.6 | 0.7 | 0.8 | 4.4 |

A forward exchange with its pass takes 640 ms and a backward one 800. Scales take 30 of them, the long lists 30, and the mirrors 20.
Four fifths of the idle time is within the rounds, mostly in sleeps of 1 to 5 ms for a peer's frame. Every partition waits about as long, so none is simply too large.
We think that cores differ in speed, by how many share their cache and their core, and that all partitions follow whichever has the slowest.

## What gave nothing

In the C program, each within 3% or worse:

- Prefetching whole rows 3 to 24 ahead, into another level, as not to be kept, or only those that a simulated cache misses. With no prefetching at all it takes 33.1 for 27.7.
- **Prefetching neighbours' rows from within the products:** 32.3 to 33.9. Memory is busy already, and the rows push the products' own operands out. Gathering a strip or a tile at a time is as bad, at 30.5 and 31.7.
- Touching pages early to overlap their translation.
- Going through a round's lists once for each range of sources: 26.9 to 27.4 for 27.8.
- Bands of 32,768 rows, and rounds of 256 or 512.

In the job, against the idle time. These are one or two runs each at 6 or 8 layers, where other tenants alone moved an epoch by up to a tenth:

- **Sweeping while a thread would wait** (1eeace5f). The first half of an exchange then idles less and the second more. It was not tried on separate machines, where waits are longer.
- 4, 5 or 6 threads a node. Up to a quarter less idle time, and the work grows by as much.
- 4 MiB of room at the receiver, with a lead of 8 or 16 rounds. Full windows become rare, and the waits stay.
- Polling for 3 ms before sleeping. Alone it gave nothing. With that room it took 3.9 s for 4.1, which is too little to burn cores for.

## Other jobs

Median seconds an epoch in three turns on that host, on a quarter of the stand-in as 11 x 1, with 3 or 4 layers and equal hashes:

| | GCNII 256 | as one node | in int16 | GCNII 64 | GCN 512 | SAGE 100 with dropout | 16 layers on 8,500 vertices |
|---|---|---|---|---|---|---|---|
| a2d6194d | 1.43 | 1.17 | 1.30 | 0.36 | 3.15 | 0.65 | 0.44 |
| with these changes | 1.35 | 1.13 | 1.17 | 0.35 | 2.81 | 0.65 | 0.44 |

Only the gain at width 512 is near the spread of the runs. **No idle Xeon was at hand.** On six cores of a crowded one, the C program's own lists took 1.95 core-seconds as whole rows and 2.20 in sweeps.
Looking 64 edges ahead in place of 24 made that 2.06, so the kernel now may. Where memory is not the limit, sweeps thus cost about 1% of a layer.

## Not built

| | would save, of about 45 core-seconds | against it |
|---|---|---|
| an exchange's input stored in panels of 64 columns | 1.4, in the C program | Every reader of a matrix would have to know two layouts. |
| the giant hubs' lists summed within the bands | about 1, by count | Their rounds must come last, and wait for the sender's bands. That needs a new proof against deadlock where racks relay. |
