# Totals and wanted columns are delta-coded too

**Decision.** Mirrors' totals are predicted as sums are, in every precision (`kernels/src/packing/floats.rs`). The wanted columns travel as flips (`node/src/wanted.rs`), and a sum
without a reference still gets its frame's direction. That meets the aims for int16's and int8's bytes. **Float32 sends only about 5% less, where the aim was 20%, and was no faster.**

The main job on 11 virtual machines of 4 cores, from new weights, in one turn of `benchmarks/across_machines.py` without replanning. Both float32 runs gave the same hashes.

| | plan | mirrors | GB between machines | seconds an epoch | promised | bare TCP before and after, MB/s |
|---|---|---|---|---|---|---|
| 075f0b3, float32 | 11 x 4 | | 136 in epoch 3 | 86.7, 84.4 | 69.3 | 226, 270 |
| float32 | 10 x 4 | 358,000 | 107 in epoch 4 | 89.7, 91.8, 82.2 | 69.5 | 258, 226 |
| int16 | 11 x 3 | 630,000 | 52 in epoch 3 | 53.6, 55.4 | 43.7 | 270, 202 |
| int8 | 11 x 2 | 682,000 | 21 in epoch 4 | 38.0, 36.4, 37.8 | 24.9 | 257, 229 |

The build was 04939f55's change on 190ee901, without later work on kernels and gathers. For float32 the planner left out a machine whose host was taking a third of its cores, and that cost memory too: nine layers
spilled, and a quarter of the sums had no references. Before these runs we replaced a machine whose host took 58%. An earlier int8 sent [39 GB, or 29 if delta-coded](delta-coding.md), from trained weights.

## The question for separate machines

One host can count bytes, but has no tunnels, no disks of its own for each partition, and no slow machines. On 11 machines of 4 cores, what do float32, int16 and int8 now take
against 075f0b3? Does it pay to spill more layers for more mirrors, and does delta coding pay at all? Does the planner foresee these within 20%? The main job needs the memory of all 11.

| core-seconds an epoch | user space, all machines | kernel | stolen by hosts | the busiest machine's cores were idle for |
|---|---|---|---|---|
| 075f0b3, float32 | 1,213 | 917 | 222 | 21% of the time |
| float32 | 1,254 | 770 | 193 | 12% |
| int16 | 1,059 | 397 | 105 | 10% |
| int8 | 734 | 261 | 104 | 17% |

**Wrong guess: each byte saved is time saved.** That held [on another day](separate-machines.md). Here the mean link carried a fifth to three fifths of what bare TCP did, and the same work took one machine 1.6 times the
processor time of another. A fifth fewer bytes took 5% off all core-seconds. So delta coding costs the cores about what it saves them, and gains only where links set the pace, which is the planner's rule already.
No time was left for an uncoded run of this build, or for one with more spills.

## What hosts steal

Every promise was short, by a fifth to a third. The prices of work were not at fault: int8's mean machine spent 16.7 s of each core in user space, where a plan for nearly the same machines priced 18.4. But the probe takes the best of short trials, and so meets no steal.
The kernel counts it, and since boot the mean over all machines was a steady 11 to 12% of their work at the start of all four runs. The worst machine lost 2.5 to 4.7 times the mean, and was another in each run.
So the planner takes the mean, and slows all cores by 1.15 times that for each doubling of the machines. On machines that we stated to be like these, int8's 22.7 s became 31.2, int16's 41.0 became 53.8, and
float32's 71.3 became 88.2, then without delta coding. The factor is fitted to these runs alone, and no later run has tried it.

## Where the bytes go

Bits a value, forward / backward, with headers and masks. These are real frames of one link, from epochs 2 to 4 of GCNII 32 x 256 on the stand-in's tenth (2 and 3 in int8), replayed with no reference in every eighth layer. Trained weights were not counted.

| | float32 sums | totals | int8 sums | totals |
|---|---|---|---|---|
| no prediction | 20.4 / 17.9 | 25.7 / 19.7 | 6.9 / 6.0 | 8.1 / 8.2 as floats' words; 6.7 / 6.4 as integers |
| the frame's direction alone | 19.0 / 16.4 | 22.3 / 17.5 | 5.6 / 4.5 | 6.1 / 4.8 |
| **and a reference** | 15.8 / 15.1 | **18.8 / 15.2** | 3.1 / 3.3 | **2.5 / 3.1** |

Times the rows of the whole stand-in's plan as 11 x 4, in float32, with references for all sums:

| GB an epoch | sums, with 1.1 of headers | totals | wanted columns | scales | weights' gradients | all |
|---|---|---|---|---|---|---|
| before | 46.0 / 44.1 | 7.7 / 5.9 | 2.9 | 0.4 | 0.7 | 108 |
| now | 45.7 / 43.9 | 5.8 / 4.7 | about 0.8 | 0.4 | 0.7 | 102 |

So by themselves totals save 3%, and flips 2%, going by the 1 to 2% of columns that flip. On a graph of 34,000 vertices with no communities and memory to spare, epoch 3 fell from 4.13 GB to 3.75. A coded total takes 0.7 to 1.2 µs more at both ends together, on a busy host.

A total's floats are cut where the row's largest ends. What lies above is an integer that can be predicted. Below it each float has as many bits as its exponent is smaller, which the reader can tell from that integer.
Coding the whole row on its finest step would take 3 bits more. **A fault was found on the way:** a frame's first row had to stay within its bound, note and all, before the direction could learn from it.
Rows of gradients that Rice's code cannot shorten never did, so without a reference nothing was learned. Mending that gains 0.6 bits backward without references, and 0.1 with them.

## What else was counted

An ideal coder for Laplace's distribution, on 800 sums of epoch 3, with no headers or masks. Directions were fitted to the same rows, which flatters them, and each would cost a row several bits more.

| bits a value | forward, layers 5, 13, 27 | backward, layers 28, 18, 6 |
|---|---|---|
| a reference and one direction, as built | 10.65, 12.07, 15.47 | 16.09, 13.87, 10.63 |
| and a scale for each column | 10.57, 11.95, 15.42 | 15.91, 13.65, 10.05 |
| an exact reference | 10.61, 11.88, 15.25 | 16.08, 13.86, 10.57 |
| 4 directions | 10.50, 11.94, 15.36 | 15.99, 13.48, 9.88 |
| 16 directions | 10.33, 11.75, 15.20 | 15.63, 12.81, 9.34 |
| 16 directions and no reference | 14.07 in layer 13 | 16.66, 13.36, 8.41 |

Sixteen directions are all that a map of rank 16 could give. They would save 2 to 3% of float32's bytes, for about the processor time that those cost, so they were not built. Forward, what is left is each vertex's
own row times the difference of two layers' weights, which has full rank. Nor was the arithmetic of differences built for int8, since lossless means were enough.

## Fewer rows

Mirrors are limited by memory. A stage that spills one or two layers now keeps its other stashes without mirrors' rows. With that, the main job's plan for stated machines went from 7 spilled layers and 291,000 mirrors to 4 and 324,000, with references for three quarters of the sums.

04939f55 also tried plans that spill more, only to hold more mirrors. 598,000 of them leave 2.19M sums, where 299,000 leave 2.83M. That is about 8% fewer bytes, but the disk and the mirrors' products take it all back:
the model gave 81.2 s against 80.2, and never chose it on the machines above. It was taken out.

## The next question for 11 machines

Float32 was no faster than 075f0b3 above, but on ten machines, with spills, without replanning, and before the work on memory traffic. Is the present build faster with its default settings, and does the planner choose rightly
between coded and uncoded plans? One host has no tunnels and no steal, so it cannot tell.

## 4398459b against 075f0b3 on 11 machines

The main job in float32 on 11 virtual machines of 4 cores (AMD EPYC); a twelfth only submitted. No machine was replaced. Each row is one call of `benchmarks/across_machines.py`, in the order run: three epochs
from new weights, with the last two timed from save to save. Replanning was on, and no run replanned. All eight runs gave the same three hashes (epoch 3: 163c2c650c2a). No time was left for a third uncoded run.

| turn | build | plan (machines x stages) | sums coded | layers spilled | mirrors | promised s | epochs 2, 3, s | first save after, s | GB between machines, epoch 3 | mean link, MB/s | bare TCP before, after |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 075f0b3 | 11 x 4, uneven | none | 11 | 560,000 | 50.6 | 75.5, 64.2 | 103 | 128 | 167 | 315, 371 |
| 1 | default | 11 x 4, uneven | 3/4 | 5 | 214,000 | 52.9 | 56.0, 49.7 | 73 | 118 | 203 | 315, 359 |
| 1 | `delta_coding = false` | 11 x 4 | none | 0 | 233,000 | 51.7 | 52.4, 50.3 | 73 | 139 | 246 | 360, 375 |
| 2 | 075f0b3 | 11 x 4 | none | 5 | 314,000 | 45.2 | 57.4, 54.5 | 91 | 136 | 222 | 392, 379 |
| 2 | default | 11 x 4 | all | 9 | 306,000 | 51.4 | 52.2, 49.5 | 62 | 108 | 192 | 334, 358 |
| 2 | `delta_coding = false` | 11 x 4 | none | 0 | 233,000 | 51.3 | 50.2, 47.1 | 69 | 139 | 260 | 357, 401 |
| 3 | 075f0b3 | 10 x 4 | none | 9 | 341,000 | 51.3 | 70.8, 66.0 | 97 | 130 | 191 | 385, 260 |
| 3 | default | 11 x 4 | all | 9 | 307,000 | 49.6 | 50.6, 49.9 | 71 | 107 | 194 | 337, 202 |

| core-seconds an epoch, by turn | user space, all machines | kernel | stolen by hosts | most stolen from one | the busiest machine's cores were idle for | the mean partition waited for links, s |
|---|---|---|---|---|---|---|
| 075f0b3 | 703, 674, 677 | 768, 712, 726 | 201, 82, 205 | 39, 22, 43 | 29, 28, 34% | 33.8, 27.8, 35.5 |
| default | 730, 744, 731 | 623, 612, 581 | 127, 111, 108 | 55, 31, 33 | 21, 22, 22% | 20.5, 18.2, 20.1 |
| uncoded | 624, 619 | 671, 653 | 100, 86 | 38, 20 | 26, 28% | 25.7, 22.9 |

**The default was 1.32, 1.10 and 1.36 times as fast as 075f0b3** (means of 51.3 s and 64.7). 075f0b3's two slow turns met more steal and had other plans, one uneven and one on ten machines. With even 11 x 4 plans the gain was 1.10.

**The planner chose coding every time, but uncoded was 3% and 4% faster.** That is no more than one run's epochs differ by, and the planner priced the two about alike. Coding sent 15 to 23% fewer bytes, and
its plans took about 115 more core-seconds in user space for 45 fewer in the kernel. Today's promises were within 6% of each run's mean; 075f0b3 took 24 to 38% longer than it promised.

**The pace** seems set by the tunnels and the slowest machines together. Every plan said that links set it, but the mean link carried only 49 to 72% of bare TCP. In even plans the slowest machine computed for 1.6 to 1.8 times as long as the fastest,
and in coded runs it waited only 6 to 9 s for links. Four of today's five runs reported losing 8 to 16 s an epoch to slow cores. Trained weights were not timed, and these machines were faster than those of the table above, so seconds do not compare between the two.

## The question for 32 machines

How does the main job scale from 11 to 32 machines of 4 cores, against bare TCP and against 075f0b3, and does the planner foresee it? One host has the cores of only eight such machines.

## 32 machines

119a9460 on virtual machines of 4 cores (AMD EPYC), in float32 from new weights, with four nodes of 2 GB offered on each. Each row is one call of `benchmarks/across_machines.py`, and **there was time for only one turn**.
The last two ran at the same time on different machines, with one submitter. No run replanned, and all had the same hash for epoch 3.

| machines | build | plan | sums coded | promised s | epochs from the second, s | first save, s after the agents joined | GB between machines, last epoch | mean link, MB/s | bare TCP before, after |
|---|---|---|---|---|---|---|---|---|---|
| 32 | 119a9460 | 31 x 2 | all | 71.8 | 45.3, 43.1, 45.5 | 70 | 133 | 97 | 149, 153 |
| 32 | 075f0b3 | 32 x 2 | none | 32.6 | 63.3, 49.9 | 71 | 191 | 105 | 128, 158 |
| 11 | 119a9460 | 11 x 4 | none | 93.1 | 67.5, 69.3 | 100 | 139 | 185 | 208, 198 |
| 16 | 119a9460 | 16 x 4 | all | 78.0 | 54.7, 61.0, 105.2 | 69 | 120 | about 130 in epochs 2 and 3 | lost |

We do not know why the last epoch on 16 machines was so slow. Its mean partition waited 74 s for links. The run finished, but our time limit then ended the script before it printed the bare rates.

| core-seconds an epoch, in that order | user space | kernel | idle | stolen | steal as a share of the work: since boot, when planning | then, in training |
|---|---|---|---|---|---|---|
| 32 | 1,357 | 965 | 2,947 | 452 | 45% | 19% |
| 32, 075f0b3 | 1,214 | 1,393 | 3,923 | 720 | | 28% |
| 11 | 991 | 802 | 987 | 192 | 25% | 11% |
| 16 | 1,227 | 864 | 2,187 | 436 | 25% | 21% |

**From 11 machines to 32 an epoch is 1.53 times as fast, which is an efficiency of 53%.** Bytes are no longer the reason: the added memory holds four times the mirrors and all references, so that 32 machines send less than 11.
But bare TCP carried a quarter less for each machine, and the job used 64% of that where it had used 91%. Cores and links were thus idle together, as they would be if each exchange waited for the machine whose host was stealing most.
On 32 machines the build is 1.27 times as fast as 075f0b3 by the means, and 1.16 in epoch 3, with 30% fewer bytes.

**Wrong guess: steal since boot tells the steal to come.** The promises were 61% and 36% too long on 32 and 11 machines. The 32 had worked for only 13 core-seconds each, and the 11 had just been through a larger job.
So the planner now believes no steal above 15%, which is about the middle of what training has met. Worked out from these plans' recorded terms, and not by planning again, the promises would have been about 45 s and 85 s.
The second still misses the aim of 20%. The bound is fitted to these runs, and no later one has tried it.

**The price of coding stays.** On 11 machines its plans took 115 more core-seconds in user space, which is 2.6 s of each core, and the plan for 16 machines priced it at 2.4 s. Uncoded's lead of 3 to 4% is too small to fit anything to.
