# What the fixes of c4cd5c8's bugs cost together

| seconds an epoch, as the median of three runs (and their range) | c4cd5c8 | 5b27e78 | |
|---|---|---|---|
| GCNII 8 x 256 on 200,000 vertices, as 8 x 2, float32 | 1.66 (1.65 to 1.70) | 1.73 (1.73 to 1.76) | 4% longer |
| the same in int8 | 1.07 (1.07 to 1.14) | 1.23 (1.21 to 1.26) | 15% longer |
| GCNII 8 x 16 on 2,000 vertices, as 4 x 1, where saving sets the pace | 0.0133 (0.0132 to 0.0135) | 0.0151 (0.0149 to 0.0151) | 2 ms longer |

The two builds ran in turns on one idle host of 32 EPYC cores, with emulated machines. They gave the same bits, and neither stalled. Most of the difference in the first two rows
matches the [guard on a thread's rows](bug-flipped-bit-in-hand.md). Nothing was measured on separate machines, where the fixed buffers of sockets may cost more.

| the later fixes, measured in the same way | e483d90 | 29a69ab | |
|---|---|---|---|
| float32, as above | 1.61 (1.59 to 1.61) | 1.58 (1.57 to 1.61) | no change |
| int8 | 1.04 (1.02 to 1.12) | 1.10 (1.07 to 1.10) | 6% longer, within the spread |
| the tiny job | 0.0138 (0.0131 to 0.0139) | 0.0149 (0.0148 to 0.0155) | 1 ms longer |
| the tiny job with 15 batches an epoch | 0.19 (0.13 to 0.19) | 0.20 (0.19 to 0.22) | 2% longer, with a wide spread |

The bits were again the same. These jobs have no attention, links or features on edges, whose guards cost far more: 84%, 38% and 34% of processor time, in one run each on a loaded host.

| the last fixes, as the median of four runs | 71335d2 | 00e10db | |
|---|---|---|---|
| float32, as above | 1.60 (1.51 to 1.64) | 1.55 (1.48 to 1.57) | no change |
| int8, with AVX2 | 1.14 (1.12 to 1.21) | 1.15 (1.11 to 1.30) | no change |
| a tiny job | 0.0181 (0.0177 to 0.0188) | 0.0182 (0.0180 to 0.0184) | no change |

The bits were the same. One host pads no marks, and this one has no VNNI, with which the check of integer sums costs more.

| with those and the very last, as the median of three runs | 71335d2 | 197acae | |
|---|---|---|---|
| float32, as above | 1.57 (1.47 to 1.64) | 1.56 (1.52 to 1.59) | no change |
| int8, with AVX2 | 1.08 (1.07 to 1.15) | 1.10 (1.10 to 1.12) | within the spread |
| the same for 50 epochs with weight decay | 1.11 (1.10 to 1.13) | 1.12 (1.11 to 1.15) | no change |
| a tiny job | 0.0137 (0.0135 to 0.0145) | 0.0129 (0.0107 to 0.0154) | no change |

The bits were the same, so no weight got a second digit. What those cost where they do set in, at most one more product for each, was not timed.

| the whole stand-in, by `benchmarks/main_job.py --epochs 3`, on 839ce21 | grid | three runs | [ef3d3a8](speed.md), on another day's host |
|---|---|---|---|
| 32 layers, float32 | 10 x 4 | 57.6, 51.8, 53.4 | 47.8, 44.2 |
| 32 layers, int8 | 6 x 3 | 34.8, 34.2, 34.5 | 28.9, 28.1 |
| 8 layers, float32 | 10 x 1 | 12.3, 12.0, 12.2 | 11.4 |
| 8 layers, int8 | 5 x 1 | 8.4, 8.6, 8.6 | 7.4 |

Each row had the same bits in all three runs, and no node's peak was over 1.95 GB. In the first run the host's cores were partly taken. The two builds did not run in turns,
so the last column shows no exact ratio.

Each bug's page has its own costs, and the [changelog](../CHANGELOG.md) has those that a user meets.
