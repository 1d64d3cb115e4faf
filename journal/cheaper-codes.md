# A better predictor and a better coder

**Decision.** [Delta coding](delta-coding.md) now also predicts a sum from the way that its frame's other sums have moved, which takes no memory.
Rice's code replaces the four classes. Where memory is short, the planner may keep references for only some of the sums.

| bits a value, forward / backward | float32, epoch 2 | epoch 5 | epoch 20 | int8, epoch 2 | epoch 5 | epoch 20 |
|---|---|---|---|---|---|---|
| one width a row, as within a host | 23.4 / 21.7 | 20.7 / 18.3 | 21.2 / 17.0 | 7.8 / 7.7 | 7.1 / 6.4 | 7.1 / 5.9 |
| 075f0b3: four classes | 23.4 / 21.6 | 20.6 / 18.0 | 20.6 / 16.6 | 7.7 / 7.5 | 7.0 / 6.1 | 6.5 / 5.5 |
| 075f0b3: delta coding | 20.1 / 19.3 | 17.3 / 16.2 | 17.8 / 15.2 | 4.6 / 5.2 | 3.9 / 4.3 | 3.9 / 4.1 |
| Rice's code alone | 23.2 / 21.3 | 20.5 / 17.8 | 20.3 / 16.4 | 7.5 / 7.3 | 6.8 / 5.8 | 6.2 / 5.3 |
| delta coding with it, and a finer reference | 19.9 / 18.9 | 17.1 / 15.9 | 17.6 / 14.9 | 4.4 / 4.8 | 3.7 / 4.0 | 3.8 / 3.8 |
| **and the frame's direction** | **18.1 / 17.7** | **15.7 / 14.9** | **16.7 / 14.2** | **3.5 / 3.9** | **3.0 / 3.2** | **3.3 / 3.2** |

These are real frames, replayed through each packer: the first from one of 11 partitions to another, about 80 sums, in all 64 exchanges of GCNII 32 x 256.
The graph was the stand-in at 1.5% of its size. Headers, masks and directions are counted, and every eighth layer had no reference, as with four stages.

## Where the bytes go

Percent of the exchanges' bytes in those runs, without delta coding. Weights' gradients do not grow with the graph, and were not counted.

| | sums forward | sums backward | mirrors' totals | wanted columns | scales, one way |
|---|---|---|---|---|---|
| float32, epoch 1 | 46.6 | 48.1 | 3.3 | 1.9 | 0.1 |
| float32, epoch 20 | 50.3 | 42.9 | 4.0 | 2.6 | 0.2 |
| int8, epoch 1 | 39.4 | 46.2 | 8.9 | 5.1 | 0.3 |
| int8, epoch 20 | 44.2 | 37.6 | 11.1 | 6.7 | 0.4 |

## Why delta coding was off

**Wrong guess: it was too dear in memory or time.** The planner rebuilt its winner when it listed mirrors, and forgot the coding. It kept
the spill that had made room for it, too. Any plan with listed mirrors was thus uncoded unless the job pinned it.

Memory does matter. On 44 nodes of 2 GB the references take 147 MB, and leave room for 178,000 mirrors in place of 314,000. That raises the bound on
bytes by 5%. Fewer bits for each reference do not help: a bit of memory buys about the same whether it goes to more sums or to finer ones (below). So
references stay at 8 bits, and the planner may drop those of a quarter or a half of each frame's sums.

## What else predicts a sum

Counted in epoch 6, in float32, without headers and masks. Each row changes the second by itself.

| | forward | backward |
|---|---|---|
| a reference of 8 bits, and four classes | 16.60 | 16.48 |
| Rice's code | 16.37 | 16.03 |
| an ideal coder for Laplace's distribution | 16.34 | 15.99 |
| that, with a scale for each column | 16.00 | 15.75 |
| a reference of 6, 5 and 4 bits | 16.49, 16.77, 17.35 | 16.19, 16.49, 17.03 |
| the layer before that as well | 16.23 | 15.61 |
| the difference of the row before; of the best of 16 rows | 15.26; 15.06 | 15.46; 15.17 |
| **one direction, learned as the rows go by** | **14.91** | **15.22** |
| the same on a reference of 5 bits, with two directions | 16.34 | 15.85 |
| four such directions | 14.88 | 15.12 |
| the best eight directions of the frame's other half | 14.88 | 15.12 |

**Wrong guess: it would take a map of rank 16 and an entropy coder.** The first direction is nearly all of it, and Rice's code is within 0.04 bits of the ideal.

The gain may be less on a larger graph, and it is less in early layers, which change more. With only 8 layers, on the stand-in's tenth, all bytes
between nodes in epoch 2 fell from 3.08 GB to 2.74, or by 11%, with the same weights. The whole stand-in was not run.

## Learning backwards

A frame is read from its last row to its first, so the reader cannot learn along with the sender. But Oja's rule adds a multiple of the
difference, and the difference is what travels. So the frame ends with the final direction, and the reader takes each step off again. It must arrive at zero,
which the node checks. Otherwise one flipped bit would spread over many rows, and could cancel out in their checksum.

A frame starts a direction only once its rows have stayed under their bound by as many bits as that can take. So no buffer or bound has grown.

Rice's unary parts must be seen before their length is known, which a stack does not allow. They pass through a window that is borrowed from the top of the stack, and so cost no padding.

## Processor time

Nanoseconds to pack and to unpack a row of 256, with AVX-512, on a shared host that was very busy. Repeats differed by a fifth.

| | 075f0b3 | now |
|---|---|---|
| one width a row | 105 + 105 | 115 + 100 |
| classes, or now Rice's code | 140 + 120 | 210 + 170 |
| delta coding | 320 + 225 | 480 + 350 |

**Wrong guess: moving a row's values side by side first would halve the time.** It lets all lanes fill at once, but adds a pass at each end. The floor is about 50 ns an end,
by counting vector instructions. Two passes for signs were removed after these timings, and that was not timed. VBMI2 was not tried.

A tunnel takes about 130 ns for each bit a value of such a row. So delta coding about repays its time there, and Rice's code alone does not: it is
for links that set the pace. The planner now tries delta coding wherever links take longer than cores, in place of twice as long.

## Left

- Mirrors' totals and wanted columns are now about a third of int8's bytes. Only 2 to 3% of the wanted columns flip from one layer to the next.
- References could borrow a matrix from the pool in all layers but the one at its peak, and would then take no memory.
