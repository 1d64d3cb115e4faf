# Where the whole job's time goes, and what is left in the gathers

**Decision.** The gather's kernel and the number of threads stay as they are: nothing that we tried was faster in the job. The work around the gathers is cut.
A frame's scales are found in one kernel, the sums that a round awaits are looked up in a table, and a frame's lists are fetched ahead. Together that is about 1% of the processor's time.

| samples in 3 epochs of 2 layers on the stand-in, as 11 partitions on 4 shared cores | before | after |
|---|---|---|
| products, which did not change | 17,087 | 17,049 |
| the scales' kernels, now with the loop over lists | 1,189 | 780 |
| `narrow_sum_once`, which waited for offsets and scales | 722 | 493 |

That is one run of each. The search in `awaited` was 0.4% of the whole job, and is gone. The faster checksum of bytes was not timed apart.

## The whole job

The [first round](first-round-of-speed.md) guessed that memory is the limit. This is e29ac581 on an idle Xeon of 32 cores, where the main job took 49.5 s an epoch. All cores were sampled for 38 s, which held all of the backward pass and half of the forward, so the table overstates backward work. In seconds of each core:

| gathers | idle | products | weights' gradients | the kernel | row-wise work | packing and unpacking | checksums | all else |
|---|---|---|---|---|---|---|---|---|
| 10.0 | 6.9 | 5.9 | 5.2 | 6.1 | 2.8 | 2.4 | 1.6 | 8.6 |

- A backward layer takes 800 ms. Scales and wanted columns take 40 of them, the long lists 30, and the mirrors and the reduction 20. About 4 of the 32 cores idle all through the rounds.
- At a stage's edge the exchange and the pass are not fused. They take 600 and 280 ms, with 280 for checks and the hand-off between them. So the exchange is two thirds of a layer.
- A core gets a row of 1 KB from its second-level cache in 11 ns, from the third in 42, and from memory in 122. Four cores read 38 GB/s, eight 57, and sixteen or more about 80, while others were compiling.
- An exchange's gathers take 2.3 to 3.5 core-seconds on four cores, and 5 on all 32. So cores do slow each other down through memory, but there are no hardware counters here to say how many bytes move.

A simulated cache of 300, 1,700, 8,000 and 30,000 rows misses 18.5, 13.0, 8.9 and 6.5 of a vertex's 27.7 terms, as one partition. At the rates above, with about 9 from memory, that is 2.5 core-seconds an exchange.
**So on a few cores the gathers are at their floor,** and only fewer misses can make them faster. The estimate of [3 to 6 misses](sums-in-registers.md#the-floor) fits a partition's own lists alone.

## What failed

**Staggered prefetching** (7d42c722). Each term asks for two lines of eight different rows ahead, so that misses are spread among hits. In a C program of one partition it took 2.14 core-seconds for 2.41.
In the job, a way was drawn at random for each frame and round. Mean microseconds of the thread's time:

| | as it is | 15 to 64 terms ahead | that, and 2 ahead to the first level | 9 to 30 | 5 to 12 | whole rows, 6 ahead |
|---|---|---|---|---|---|---|
| a frame, with its packing | 69 | 71 | 63 | 64 | 62 | 71 |
| a round's own lists, one for ten frames | 774 | 824 | 808 | 811 | 856 | 853 |
| a task of the long lists | 692 | 805 | 714 | 735 | 784 | 726 |

The best gains 2% of the gathers in all, which is not worth a second way. In the C program, asking for only every other line took 3.1 core-seconds, and pacing a list of expected misses that is made on the way took 3.4 to 4.0.

**More threads than cores,** again, now that the exchange is a flow. At 6 layers on 32 shared cores, 3 threads a node took 9.4 and 9.4 s an epoch, and 5 took 9.3 and 9.7.

## Not built

Summing the giant hubs' lists while each round has its rows in cache would save about 2.5%. Every owner would have to take its hub's round last, and every sender know that order.
