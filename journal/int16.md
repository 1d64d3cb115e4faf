# 16-bit rows, and a precision for each layer

**Decision.** `precision = "int16"` is int8's mechanism with another width (`kernels/src/quantized`). Its products stay float32, and it rounds residual streams too. It saves bytes and memory, and no processor time.

| | float32 | int16 | share | goal |
|---|---|---|---|---|
| bytes an epoch, delta-coded (GCNII 8 x 256, the stand-in's tenth, 11 x 1) | 2.22 GB | 1.40 GB | 63% | 60% |
| the same without delta coding | 2.64 GB | 1.81 GB | 68% | |
| processor seconds for 3 delta-coded epochs, one run each on a busy host | 76 | 79 | 104% | clearly less |
| a middle stage's memory, as planned (the stand-in job, 11 x 4) | 1.79 GB | 1.00 GB | 56% | 60% |
| the last stage's | 1.81 GB | 1.18 GB | 65% | 60% |

The first three rows are of 5346ed14, whose residual streams were float32. Rounding those took a middle stage from 1.32 GB to 1.00 GB by itself.

## The arithmetic

A term is `round(entry * fraction / 2^15)` times a power of two. That is one `vpmulhrsw` for 32 columns, and two multiply-adds that widen the even and the odd ones, where going through floats would take ten instructions.
A term has 15 bits and its sign, or int8's bits where a hub gives it more. We did not add a bit for each doubling of the degree, as int8 does, since each bit is about a tenth of the traffic.

## Where the time goes

We expected half of the bytes to save time. These are samples of `perf`, in the delta-coded runs above:

| | float32 | int16 |
|---|---|---|
| sums over neighbours | 4,900 | 3,500 |
| rounding totals, rounding rows, and rescaling | | 1,100 |
| the guard against harmful rounding | | 300 (0.8%) |
| all | 34,400 | 35,800 |

Products and packing are about half of both, and do not change. So it takes integer products to get under float32. Sums of 256 products of 16-bit entries do not fit 32 bits. With rows and weights scaled by their
norms they would, at about 13 bits each, and `vpdpwssd` might then save a tenth of an epoch. That was not built. Mirrors' totals still travel as if their words were floats, which packs them badly.

## Learning

[The manual](../docs/precision.md#what-int16-gives) has the figures. A GCNII 8 x 64 on BioGRID's proteins learned nothing in any precision (a ROC-AUC of 47% over five seeds), so it shows nothing.

## Layers

A value has the widest precision among the layers that make or read it. So nothing is converted between two integer widths, nothing is rounded twice, and widening the layer that the guard names always mends that rounding.
One large column usually harms two layers, its own and the next one's sum. So the verdict carries the span of all layers with over a quarter of the allowed excess.

## Attention and maxima

They stay as in int8. An error in a score is a factor in a weight, scores may grow to any size, and the guard does not measure such magnification. A maximum travels as keys, which rounded rows do not shorten. Maxima were not tried in 16 bits.
Rows of 16 bits before attention's scores were tried in 77546154 and taken out again, for that magnification. The trial's figures were lost.

## A leaner int8

Neither idea is in the reference or the nodes. We simulated them in torch, on the rows that the 12 sums of a GCNII 12 x 64 read after 40 epochs on Cora. Each cell has the entropy of the rounded entries in bits, and their error.
A difference keeps its row's step, and its prediction is a least-squares fit to the layer before.

| dropout | plain | Hadamard rotation | difference, diagonal fit | difference, full fit |
|---|---|---|---|---|
| 0 | 6.8, 0.41% | 5.4, 1.52% | 4.4, 0.42% | 3.4, 0.43% |
| 0.1 | 6.3, 0.44% | 5.8, 1.39% | 6.1, 0.48% | 5.9, 0.49% |
| 0.5 | 3.6, 0.56% | 6.9, 0.87% | 5.1, 0.72% | 6.4, 0.91% |

Differences save a third to a half without dropout, and a dropout of 0.1 already takes nearly all of that. The rotation, here without random signs, gathers a positive row's mean in one column and fills in its zeros, so it costs bits at equal error.

## Two changes to the kernels

Bytes are multiplied on AVX2 without moving signs (1e242aae), and sums are coded in fewer instructions (689a5f99). Both keep their bits. No timing of either was kept, so no gain is claimed.
