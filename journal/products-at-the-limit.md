# Products and sums over vertices, against their limit

**The decision.** A weight's gradient starts from zero in registers, and its last strip bins each line from the first-level cache. Large 8-bit products
use AMX. Threads merge their sums in pairs. The float32 product of rows and weights stays as it was. No bit of any result changed.

Microseconds for a tile of 256 rows, before and after. A gradient includes zeroing, binning and the checksums.

| width | float32 gradient | float32 product | bare multiply-adds | int8 gradient | int8 product |
|---|---|---|---|---|---|
| 16 | 10.9, 5.4 | 3.0, 2.9 | 0.9 | 26, 23 | 19, 13 |
| 100 | 109, 83 | 58, 56 | 32 | 102, 93 | 48, 35 |
| **256** | **463, 392** | 310, 310 | 214 | **254, 215** | **104, 74** |
| 512 | 2,515, 1,832 | 1,398, 1,370 | 946 | 1,162, 953 | 411, 291 |
| 256 without AMX | | | | 258, 232 | 105, 99 |
| 256 with AVX2 | 721, 717 | 567, 583 | | 733, 653 | 485, 461 |

These are medians of one program that ran both builds' kernels in turns, in strips, with 1.2 MB of other reads between tiles. The host was a Xeon
(Emerald Rapids) of 32 virtual cores under a load of 60 to 190, so each core's other thread was busy. In a quieter minute the float32 product took 214 against
bare multiply-adds' 191, and the int8 product 79 before and 42 after. Trust only the ratios within a row.

In a whole job the gain is about 2% of the processor's time in either precision. That is from one profile of each build, with GCNII 4 x 256 on a tenth of the stand-in as 11 nodes
on four cores of that host. The weights' hashes were the same.

| % of all samples | before | after |
|---|---|---|
| float32: the product of rows and weights, which did not change | 15.1 | 15.5 |
| float32: gradients and binning | 11.9 | 9.9 |
| int8: its products, all gradients, and binning | 15.3 | 13.1 |

Whole runs could not show it. In turns they took 51.5 and 47.9 core-seconds before and 48.8 and 52.2 after in float32, and 36.2 and 33.2 before and 35.1 and 33.5 after in int8.

## The problem

Products took 7.5 core-seconds a layer of the main job against a floor of 4.7, and 3.3 in int8 where a plain C program takes 1.0. Around a gradient's product
there were three more passes over its 256 KB buffer, and one over 1.1 MB of binned sums.

## What each change gains

| change | by itself, at width 256 |
|---|---|
| No zeros to start from, a buffer in the order of panels, and copies' checksums taken in registers (`tile_sum.rs`). These were not timed apart. | A strip of the gradient takes 76 us where it took 91. That is the forward product's rate. |
| Binning and checking each line as it is finished | The last strip takes 57 us more than the others, where binning, checking and zeroing took 64. |
| Fetching a line's binned sums during its chains | 8 us of the last strip's 150 |
| Sums that are kept apart, added as vectors unless a level rises | 1.7 us for 512 sums, from 5.9 |
| In int8: one check of the total for all panels, whole panels rounded in registers, and binning as above | the row "without AMX" |
| AMX | 99 to 74 us for a product, and 232 to 215 for a gradient |
| Merging threads' sums in pairs | One merge and its check take 0.2 ms. So 64 threads take 7 of those in place of 64: 1.4 ms for 13. This is counted, and was not timed on such a node. |

AMX takes 32 rows and whole runs of 64 inner steps, and VNNI's loop goes on from its sums with whatever is left. Its sums pass through a buffer on the stack, and a
gradient's left side through a turned copy. The total that is due from the originals covers both. A process asks Linux for AMX at its first large 8-bit product, and from
then on the self-test covers it. The registers are released after each product, so that signals and switches of threads need not save them.

## What gave little or nothing

- **Wrong guess: the float32 product was badly blocked.** In C, on a quiet core where bare multiply-adds took 191 us, our blocks of 6 rows by 4 registers took 203.
  Prefetching the weights gave 198, half of the depth at a time 199, blocks of 8 by 2 199, of 12 by 2 209, and rows in the outer loop 195. That last streams all weights from the
  second-level cache, which is smaller on other processors. What the job loses beyond this goes with the load on the host, and every variant lost it alike.
- For the gradient's 210 us in C: prefetching the output gave 215, prefetching the left side 212, copying it 213, and rows in the outer loop 216. Only the order of panels gained: 203, and 8% on a busy core.
- **Wrong guess: binning waits for memory.** Hiding its misses gained little. It takes about 130 vector operations for 64 sums, which is 25 us a tile, and it reads and writes 1.1 MB.
  In int8 no way of prefetching differed from none.
- **Wrong guess: AMX would be several times as fast.** Its multiplications need 7 us a tile. With random weights from the second-level cache they took 36 in C, or 30 with aligned left rows.
  Loading with the hint not to keep, scaling one band behind, and taking 2 or 8 bands before scaling gained nothing or lost. A gradient must also scale its sums every 64 rows, which takes 28 us alone.
- AMX's sums through the general block's code took 70 us a product for VNNI's 89, so whole lines have a loop of their own.
- **AMX at widths of 64 and 100** was up to a tenth slower than VNNI. So it starts at 128 x 128 weights. Widths between 100 and 256 were not timed.
- **Packing weights** takes 0.1 to 0.3 ms a pass at width 256, and twice that in int8, so it stays on one thread and in every pass.

## Not built

- Keeping a tile's rounded operands, and scaling all four groups in registers. We estimate 25 us of the int8 gradient's 215.
- Binning two tiles at once, which would halve that traffic for a second buffer.
