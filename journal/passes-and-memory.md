# A pass asks for its next rows while it multiplies

**Decision.** A float32 product asks for the next strip of every matrix, a line or two in each turn of its loop (`kernels/src/lookahead.rs`). Products leave out rows of zeros, and `exp` runs in vectors.
The blocking of products stays, as nothing else was over 3% faster. No bit of any result changed.

Milliseconds of processor time, by `perf`, for GCNII of width 256 on a tenth of the stand-in as two nodes. Both builds of a row ran at once on the same four cores of a shared Xeon, so they met the same noise.
The gathers, which did not change, agreed within 2%. Compare only within a row.

| change, by itself | layers, epochs | products | weights' gradients | chains | checksums |
|---|---|---|---|---|---|
| asking ahead: for rows, a gradient's waiting chains and its binned sums | 10, 2 | 7,021 to 7,039 | 4,462 to 4,362 | 2,192 to **1,563** | 1,069 to **588** |
| exchanges take the matrices with unchecked seals, and scalars are made once | 10, 2 | 9,605 to 9,634 | 6,462 to 6,292 | 2,095 to 2,051 | 706 to 645 |
| no rows of zeros | 3, 4 | 5,151 to **4,626** | 3,683 to **3,059** | 1,165 to 1,159 | |

With the second row `exp` went from 609, which was 1.4% of the whole run, to too little to find. All of it had been the test of known bits.

All of it together, as the sum of those four columns in single pairs of runs with equal hashes:

| model | before | after |
|---|---|---|
| GCNII 8 x 256 | 14,981 | 12,978 |
| the same with AVX2, on this Xeon | 26,367 | 23,716 |
| GCN 3 x 512 | 20,328 | 16,630 |
| SAGE 6 x 100 with dropout | 4,361 | 4,004 |
| GCNII 8 x 64 | 2,379 | 2,243 |
| GCNII 2 x 256 on the whole stand-in as 11 nodes, an hour apart, as multiples of the gathers' time | 2.57 | 2.15 |

A run in int8 took as long as before, since its products ask for nothing.

## The problem, and the floor

In the main job on 32 cores these four took about 15 core-seconds a layer, where bare multiply-adds on one idle core need 4.5. The aim was 9. The changes above take about an eighth off on four cores, so **that aim was missed**.

A tile's product of 256 x 256 x 256 takes 210 µs as bare multiply-adds. After the first row, in a quiet minute, it took 240 and a gradient 296, and a layer's chains and checksums 140.
That is 6.4 core-seconds a layer for the whole stand-in. A few minutes later, on a busier host, the same binary took 327, 430 and 185.

**Wrong guess: that products on 32 cores wait for memory.** There a backward product takes about 450 µs and a gradient 580. But the samples lie within each kernel nearly as they do on four cores:
90% of the product's are in its innermost loop, and 63% of the gradient's against 65%. So all instructions are slower alike. We think that each core's other thread, or the clock, is the cause; the host has no counters to tell.
Only chains and checksums did wait for memory: 65% of a chain's samples were on its loads. The gain on 32 cores has not been measured here.

The profile that put the gradients at 5.2 core-seconds covered all of a backward pass and about half of a forward one. Over a whole epoch they take about 4, and the other products 6.4.

## A row's trips to memory

| in a layer of GCNII | read | written |
|---|---|---|
| forward | the old rows under the totals, for their seal; `X₀` | the result; the stash, past the caches |
| backward | the old rows under the totals; the stash; `X₀`'s gradient | the result; `X₀`'s gradient, past the caches |

Backward there was one more. The totals took the matrix that had been freed last, which has no seal and was read only to be written, and the pass then had to read the sealed one.
That trip is counted: its gain does not show on four cores. The others can go only with the guard on an exchange's inputs.

## Rows of zeros

With a tenth of the vertices labelled, nine in ten rows of the last layer's gradient are zero. `kernels/src/zero_rows.rs` copies the others together, if they are at most 5/8 of a strip and the weights are large enough to pay.
That saves about a twentieth of a run of three layers, and by count under 2% of the main job's products. Graphs with fewer labels should gain more, and were not timed.
8-bit products, row-wise work and the forward pass still take every row. To skip there, each vertex would need its distance from the nearest label.

## What was tried in C

A program ran a round of four tiles after a gather that cleared the cache, with all variants in turns. Microseconds a tile, as the median of three processes:

| forward | chain before | product |
|---|---|---|
| bare multiply-adds | | 217 |
| 6 rows by 4 registers, as it was | 57 | 274 |
| **asking for the next strip of both matrices** | **24** | **284** |
| and for the weights, 2 KB ahead | 24 | 297 |
| rows in the outer loop | 23 | 280 |
| half of the depth at a time; a quarter | 23 | 271; 287 |
| 12 rows by 2 registers; 8 by 2 | 23 | 301; 304 |

In a later run, half of the depth gained nothing. Broadcasting three rows' operands within their multiply-adds gained 2%, and would need assembly.

| a weight's gradient | |
|---|---|
| as it was, with the checksum that first fetches the stash | 358 |
| with the stash asked for | 321 |
| and the next block's chains | 315 |
| **and the next block's binned sums, into the second-level cache** | **308** |
| and those during the earlier strips too | 306 |
| with no binning, for comparison | 267 |
| with the left side copied to an odd stride (another run) | 2% more |
| a whole tile at once from packed copies, so that no chain waits (another run) | 10 to 22% more |

[An earlier attempt](strips.md) to prefetch from within products gained nothing in whole runs, which may have been too coarse to show it.

## Large nodes

In one node that holds the whole stand-in, the only part of a pass that a profile finds on the calling thread alone is lending out the blocks, at under 2 ms. So nothing was changed for that here.
