# The packer is near the entropy

**Decision.** A delta-coded frame now also learns how large each column is, and which columns are usually zero (`kernels/src/packing/learning.rs`). Flips and notes are shorter, and the direction learns faster.
**That saves only 1.4% of the main job's sums in float32, and 4% in int8. It is no faster, which had been the other aim.** An ideal coder with the same predictors would save about 2% more, so fewer bytes must now come from fewer rows or from more references.

| sums of | with | bits a value, b704d41e | now | change | ns a row to pack + unpack, b704d41e | now |
|---|---|---|---|---|---|---|
| **the main job's model on the tenth** | references | 15.39 | 15.18 | -1.4% | 449 + 404 | 462 + 393 |
| | the same with AVX2 | | | | 659 + 512 | 738 + 605 |
| | the same in frames of 180 rows | 15.51 | 15.33 | -1.2% | 464 + 416 | 498 + 415 |
| | the same in frames of 19 rows | 16.31 | 16.09 | -1.3% | 516 + 469 | 622 + 522 |
| | the frame's other rows alone | 18.22 | 17.82 | -2.2% | 397 + 344 | 430 + 357 |
| | Rice's code alone | 19.61 | 19.56 | -0.2% | 217 + 174 | 240 + 208 |
| | one width a row | 19.89 | 19.89 | | 84 + 78 | 92 + 81 |
| its mirrors' totals | references | 17.36 | 17.21 | -0.9% | 577 + 540 | 579 + 523 |
| **the same in int8** | references | 3.06 | 2.94 | -4.2% | 450 + 397 | 463 + 388 |
| | the frame's other rows alone | 5.15 | 4.84 | -6.1% | 383 + 334 | 417 + 339 |
| *the stand-in at 1.5%, epoch 20* | references | 14.21 | 14.04 | -1.2% | 456 + 395 | 488 + 399 |
| *GCNII 16 x 256 on PubMed* | references | 12.41 | 12.23 | -1.5% | 440 + 381 | 484 + 392 |
| *the same with dropout 0.5* | the frame's other rows alone | 7.78 | 7.68 | -1.2% | 260 + 257 | 376 + 302 |
| *`sage` 8 x 256 on the stand-in at 1.5%* | the frame's other rows alone | 7.43 | 6.69 | -10.0% | 315 + 246 | 383 + 288 |
| | Rice's code alone | 8.46 | 8.46 | | 157 + 115 | 185 + 137 |

These are real rows of one link, replayed through both packers in turns and checked on arrival: every exchange of two epochs, forward and backward, with headers, masks and lessons. A frame had up to 440 rows.
The tenth had 11 partitions, and gave epochs 2 and 4 (2 and 3 in int8). No constant was tuned on the rows in italics. Times are a thread's own, with AVX-512, on an EPYC whose load was over 200. Their ratios differed by up to 5% between runs, and by more for the last three rows.

## What each change gains

Each row is the packer with that one change taken out, and gives what the sums then take more, in bits a value.

| | float32 | without references | int8 | PubMed | `sage` |
|---|---|---|---|---|---|
| a level for each column, measured on the frame's first eighth | 0.11 | 0.06 | 0.04 | 0.03 | 0 |
| the usual columns, where no reference tells the zeros | 0.01 | 0.07 | 0 | 0.02 | 0.32 |
| a direction that forgets quickly at first, and begins in 7 bits and grows to 13 | 0.05 | 0.13 | 0.04 | 0.04 | 0.19 |
| flips in 5 bits, in place of 8 | 0.03 | 0.05 | 0.02 | 0.07 | 0 |

A row's header and gains went from 52 bits to 37, which is 0.06 a value, and a flag for each vector's flips takes back up to as much. The changes were not timed one by one.

## What ideal coders would reach

Entropies of the values in epoch 4, with no headers or masks. Directions were fitted to the same rows, which flatters them.

| | forward | backward |
|---|---|---|
| **the packer,** with headers (0.14) and masks (0.2 forward) | **13.86** | **13.51** |
| a reference and one direction, and Laplace's distribution | 13.49 | 13.46 |
| with a scale for each column | 13.43 | 13.22 |
| with Gauss's distribution too | 13.36 | 13.21 |
| two directions; three | 13.29; 13.24 | 13.08; 12.96 |

Further predictors, on a quarter of the layers, in bits saved:

| | forward | backward | against it |
|---|---|---|---|
| a gain for each column's reference | 0.07 | 0.09 | another table |
| an exact reference | 0.17 | 0.06 | up to four times the memory |
| the layer before that as well | 0.01 | 0.05 | twice the memory |
| a full linear map of the reference | 0.54 | 0.58 | a layer's product for each sum at each end, and more rows than a frame has to learn it |
| what the same layer left over in the epoch before: in epoch 2 | 0.18 | 0.24 | a reference for every exchange |
| the same in epoch 13, on the stand-in at 1.5% | 1.02 | 0.37 | |

**Wrong guess: sums of one term have spare bits.** Such a sum is a float32 row on a scale of 25 bits, so only entries within a factor of two of its peak end in a zero. **So was it that dead columns matter.** GCNII has hardly any. `sage` gains most from the usual columns.

## What failed

- **A second direction** (a878b42e). It took 15.29 bits against 15.28 with one, since its gain and its table cost what it saved. Without references it saved 0.1 bit backward.
- **Fitting the gains on half of the columns** saved 4% of the sender's time, and cost 0.02 bits.
- **A faster packer.** We had counted on 200 ns an end. The sender has about 67 vector instructions for 16 values, spread over nine passes, and the profile is flat. With a level for each column, values must stay in their lanes,
  which takes twice the instructions for the low bits and saves moving them side by side. With AVX-512 that is even, and with AVX2 or many zeros it is a loss. So rows that are not delta-coded still lie side by side.
  Doing the same for delta-coded rows without levels was 4% slower.

## Left for the exchange

| | saves |
|---|---|
| Sending a source's row once on a link. Of the tenth's 310,000 sums, 175,000 have one term, and 13,000 of those repeat a source on their link. | up to 4% of the sums |
| References for the first layer of each of four stages | 1.8% |
| Ordering a frame's rows by their first source | 0.2% |
| Learning within frames for models like `sage`, which the planner never delta-codes. It needs no memory. | 21%, for twice the packer's time |
