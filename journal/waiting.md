# What an epoch on separate machines waits for

**Finding.** With half the bytes, the epoch is no longer set by the links but by whichever machine's cores are slowest just then. It is **1.4 times** as fast as
7221172 in float32, where the aim was 1.5, and 3.0 times in int8. No change to sockets or to the order of an exchange moved it further.

`benchmarks/across_machines.py` on 11 virtual machines of 4 cores, in turns, from the weights of epoch 30 with a new optimizer. Each cell has
the epochs' seconds, and then what bare TCP carried before and after them, in MB/s. The float32 hashes were equal wherever epochs could be compared.

| turn | 7221172 | float32 | ratio | int8 |
|---|---|---|---|---|
| 1 | 56, 62 (438, 348) | 43, 42 (248, 358) | 1.39 | |
| 2 | 66, 63 (268, 401) | 48, 43 (418, 249) | 1.41 | |
| 3 | 53, 50 (391, 495) | 37, 37, 39, 38, 38, 36 (493, 448) | 1.37 | 17, 18, 17 (453, 441) |
| GB between machines | 210 | 109 to 110 | | 39 |

Turns 1 and 2 ran e8d2e80 and turn 3 a63f141, with the planner's own plans and replanning on. None moved. For int8 we pinned
[delta coding](delta-coding.md) off. The planner had turned it on, which took 20 to 22 s, and at such rates it no longer does.
From new weights, float32's second and third epochs took 44 and 46 s and 133 GB. One machine of 8 cores and 32 GB took 71 and 73 s in float32 (77 and 74 at 7221172), and 23 and 21 s in int8.
So eleven machines, with 5.5 times its cores, are 1.9 times as fast as it in float32, and only 1.3 times in int8.

## Where the time goes

On links of 245 MB/s a float32 epoch used 86% of bare TCP, and on links of 470 MB/s only 57%. In turn 1, machines with equal partitions
computed for 16 to 28 s of the 42. Their hosts take up to 1.6 of their 4 cores away, and the victim changes every few minutes. The network's
tunnels take another 0.9, which is 4 ns for each byte. The layers differ too: the first stage sent 1.0 GB from each machine in 6 s, and the third 3.6 GB in 14 s.
So early layers wait for cores and late ones for links, and neither can lend the other its slack.

A trial build timed each phase of an exchange, for 8 layers as 11 x 1 on links of about 270 MB/s. Milliseconds:

| | float32 | int8 |
|---|---|---|
| partial sums, with the passes fused to them | 590 | 275 |
| mirrors' totals, and waiting for the slowest machine's sums | 75 | 45 |
| the mirrors' pass, and passes that are not fused | 25 | 15 |
| waiting for the slowest machine again | 30 | 25 |
| agreeing on scales | 25 | 25 |
| wanted columns, in a backward pass only | 35 | 45 |
| the longest lists | 12 | 4 |

## What was tried

Runs differ by a fifth from one minute to the next, so settings were changed from one exchange or burst to the next, within one run.

| | result | |
|---|---|---|
| scales in rounds of 40,960 rows, not 8,192 | 6 to 10 ms less | kept, at 32,768 |
| each block of mirrors through the pass as it arrives | about 10 ms less in int8, and within the noise in float32 | kept |
| writes of 256 kB in place of 64, in bare bursts | 7% more bytes a second | [batches now leave no short packet](processor-time.md) |
| BBR, CUBIC or Reno, in bare bursts | 294, 292 and 284 MB/s | left to the site |
| up to 2 MiB of unsent bytes, not 128 KiB | the sums 3% sooner in int8, the totals as much later | not kept |
| **totals ride on later frames of partial sums** (6f5495b) | 41.7 s against 40.0, give or take 0.9 | removed |
| no classes in frames that stay within a host | with AVX2, a row is packed in 93 ns and unpacked in 113, against 188 and 170, for 3% more bytes | kept |

**Wrong guess: CUBIC is 12% faster than BBR in bursts.** Five turns of a few seconds each said so. Sixteen turns of one second each showed no difference.

**Wrong guess: the mirrors' phase is idle time.** We expected 7% from hiding it, and 85% of the totals did ride. But the slowest machine has
that work to do whenever it comes, and only the others were waiting. The comparison charges one exchange's stragglers to the next, so it may hide a small
gain, but not that one.

**A wrong move.** An earlier replanner took a fast machine's link to be as good as its cores, gave it twice the mean partition, and turned 48 s into 62. A fit
may now raise the links' rate only a little above what an epoch proves, and a move that turns out slower is undone ([replanning](replanning.md)).

## What is left

Processor time on the slowest machine, which the tunnel's bytes are part of. [Delta coding](delta-coding.md) trades one for the other about evenly.
Sizing partitions by speed helps only if the same machine stays slow for several epochs.
