# The same bits in fewer bytes

**Decision.** A partial sum travels without its zeros, without the columns that its owner will discard, and in the bits that
its own values need (`kernels/src/packing/`). Sizes follow the data, and the planner's count is a bound.

| bytes between machines, as a share of 7221172's | epoch 1 | 2 | 10 | trained |
|---|---|---|---|---|
| the stand-in job, on 11 real machines | 93% | 83% | 69% | 63% at epoch 23 |
| the same at a tenth, with dropout 0.5 | 54% | 48% | 41% | 37% at epoch 30 |
| `sage` 8 x 256, at a twentieth | 55% | 54% | 51% | 48% at epoch 30 |
| GCNII 32 x 256 at a twentieth, directed, 1% labelled | 92% | 82% | 73% | 66% at epoch 30 |

The planner's bound is 102% in all four. The stand-in job had 7221172's hashes in all of the 23 epochs that were compared.

## What it gives

These figures are of packing alone. [Waiting](waiting.md) has later ones.

`benchmarks/across_machines.py` on 11 virtual machines of 4 cores, in turns, with replanning off. All began from the weights
of epoch 30, with a new optimizer (7221172 on the first set kept its own). Each cell has two epochs' seconds, and then what bare TCP carried
before and after them, in MB/s, by its slowest host.

| | 7221172 | float32 | int8 |
|---|---|---|---|
| first set of machines, turn 1 | 139, 115 (174, 187) | 80, 76 (135, 202) | 47, 51 (235, 108) |
| turn 2 | 148, 244 (100, 110) | 82, 88 (122, 107) | 78, 71 (86, 87) |
| **second set, one turn** | **72, 61** (332, 384) | **52, 52** (360, 326) | **27, 25** (363, 411) |
| GB between machines | 210 | 127 to 131 | 45 |

The first set's network had carried 300 MB/s two hours earlier, and was failing. The planner left one of its machines out of the
float32 plan, which is part of that gain. We gave the set up during a third turn.

**On the second set, whose links were healthy, float32 is only 1.3 times as fast, and int8 2.6 times.** The aims were 1.5 and 3. The first two
epochs from new weights took 65 and 62 s. **Wrong guess: time would follow bytes.** It does on slow links. Here the epoch used 67% of bare TCP,
where 7221172 used 80%, and int8 40%. The threads computed for 28 of the 52 s, on cores that also carry the link: bare TCP alone takes half of
them. So the next gain must come from processor time and overlap as much as from bytes.
Without TLS, which is on by default, the threads computed for 24 s, but the two epochs took 50 and 60 s, so that settled nothing.

One machine of 8 cores took 96 s at 7221172. It now takes 118 s in float32, since the planner chooses a worse grid there, and 29 s in int8.

On one host of 32 cores, where links are fast, packing costs a little more than it saves in the first epochs. GCNII 16 x 256 on half
the stand-in took 13.2, 13.0 and 12.6 s against 12.6, 12.9 and 11.9, in turns, with AVX2 alone. That is 3% slower. Masking and checksumming in
the gather's own call did not close the gap. Nor did a shorter loop for rows without classes: 13.0, 13.2, 12.9 and 12.2 s against 12.3, 12.7, 12.8 and 12.5.

## The problem

On 11 machines of 4 cores a node's threads computed for a fifth of the epoch. Bare TCP carried 300 MB/s a machine there, and
the stand-in job sent 19 GB from each, at 26 to 28 bits a value whatever the value was.

## What to leave out

Before building anything we took real partial sums and counted what each code would need. They were those between two of 11
partitions, in all 32 layers of GCNII on the stand-in at a twentieth. Bits a value, masks included, forward / backward:

| code | new weights | after 30 epochs | the same with dropout 0.5 |
|---|---|---|---|
| by the number of terms (7221172) | 26.3 / 26.3 | 26.3 / 26.3 | 26.3 / 26.3 |
| no zeros or unwanted columns, and one width a row | 25.0 / 25.9 | 17.8 / 16.7 | 10.0 / 8.5 |
| one width for each 16 values | 24.9 / 25.8 | 17.6 / 16.4 | 9.9 / 8.3 |
| a bit that chooses between two widths, the best two | 24.9 / 25.7 | 17.5 / 16.1 | 9.8 / 7.7 |
| **two bits that choose among four, set by the row's largest** | 26.2 / 25.9 | 17.5 / 16.2 | 9.7 / 8.1 |
| Rice's code, with the best parameter for each row | 24.9 / 25.3 | 17.2 / 15.9 | 9.6 / 7.9 |
| the entropy of the values' lengths | 24.3 / 25.3 | 17.2 / 15.7 | 9.6 / 7.6 |
| less the row before, scaled, at one width a row | 24.9 / 21.3 | 17.8 / 16.1 | 9.9 / 8.4 |
| less the same sum in the layer before, held in 8 bits | 21.1 / 21.9 | 15.3 / 14.6 | 9.8 / 7.9 |

Zeros and masks are nearly all of it. **Wrong guess: an entropy code would save two more bits.** It saves 0.6 to 0.9. We took
the four classes, which get most of that with no search and no chain from one value's length to the next. A row uses them only
if they pay, so new weights get the second line's figure, and no row passes the old size by more than a byte.

The codes were compared by counting, and only the one was built.

**The layer before** would save a further 11% without dropout, and nothing with it. Both ends would keep 8 bits of every partial
sum, which is more than a whole matrix, and the stand-in's plan has one to spare in only three exchanges of four. Packing would also cost
about half as much again, on hosts where it already costs as much as it saves. It is the next thing to try, for slow links only.

Left for other reasons:

- *Sending only the low bits, and letting the owner restore the total's high ones from the layer before.* It needs no memory. But
  the safe bound on a total's change is a sum over all of its neighbours, which costs the four bits that it would save.
- *Referring to an equal row earlier in the frame.* It saved 2.6 bits backward at a twentieth, where one frame holds all that two
  partitions trade. At full size a frame holds a 150th of it.
- *Mirrors by vertex cover.* A mirror's total is dense and costs 27 bits, and a partial sum now 17, so mirrors pay less than they did.

## The format

Values of any length go to sixteen lanes, and a lane's word is written when it is full, with one `vpcompressd`. The reader undoes
that from the end, as in interleaved rANS. Sums add in any order, so reading backwards is free. Masks, classes and headers go
through the same two operations. Nothing is padded but the frame's end, so the bound is exact. Floats become their distance below
the row's top exponent, and take about 27 bits.

One core packs a value in 0.32 ns and unpacks it in 0.37 with AVX-512, and 0.6 each with AVX2 (`kernel_rates`). We blamed the
chain from one value's word to the next, and shortened it from four instructions to one. That changed nothing.

## The mask is part of the tape

A gradient's sum takes the wanted columns as a second input, and is zero elsewhere by definition, in the reference too. Otherwise
the unwanted columns would hold whatever the owner's own partition had added, and an 8-bit row's scale would depend on the plan.
ReLU's bits are stashed anyway. Dropout's are drawn again, with operations that were already there. Only the signs of zeros
change, and no weight does.

## Keeping the link full

Bare TCP must be judged by its slowest host, as an exchange waits for that one ([link speed](link-speed.md)). A trial build timed each
phase on 11 machines whose links carried about 200 MB/s, for 8 layers as 11 x 1. Seconds of an epoch:

| | float32 | int8 | the link is |
|---|---|---|---|
| partial sums, with the passes fused to them | 11.85 | 4.53 | full: 220 and 215 MB/s |
| hubs' totals, and waiting for the slowest machine to finish its sums | 1.15 | 1.59 | mostly idle |
| wanted columns | 0.42 | 0.36 | busy |
| agreeing on scales | 0.68 | 0.63 | idle |
| the longest lists, mirrors' passes, the encoder, the head and the step | 0.57 | 0.61 | idle |
| **share of bare TCP** | **84%** | **64%** | |

At that rate the rounds themselves leave nothing to gain. They were not timed on faster links. What is idle comes between one layer's last sum and the next one's first, when there is
nothing yet to send, and it is the same few seconds in either precision. Much of it seems to be machines that differ, which is the planner's to even out.
We changed nothing here.
