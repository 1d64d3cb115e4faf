# Where the time goes

**An epoch of the main job takes 45.7 s, which is 5.2 times the host's limit of 8.9 s.** The machines are busy, and there is hardly a tail.

No cluster was available, so the 11 machines were emulated on one idle EPYC of 32 cores. They share its cores and its memory bus, and their links are loopback.
This is the middle one of three runs of `benchmarks/where_time_goes.py`, as means of epochs 2 to 4. The others took 43.1 and 47.3 s, and all gave the same weights.
The limit is 23.5 TFLOP at the 2.65 TFLOP/s of bare multiply-adds on that host. Shares are % of the machines' time up to the 90%.

| phase, by layers | half, s | 90% | last | tail | computing | sending | disk | waiting for a core | asleep, nearly all for peers | why last, in three epochs |
|---|---|---|---|---|---|---|---|---|---|---|
| start | 6.99 | 7.00 | 7.01 | 0.00 | | | | | | |
| forward 0-8 | 4.72 | 4.74 | 4.75 | 0.01 | 66 | 15 | 0 | 7 | 12 | no free core, more work, waiting |
| forward 9-16 | 4.96 | 4.99 | 5.00 | 0.00 | 61 | 18 | 0 | 6 | 15 | waiting 2, slower cores |
| forward 17-24 | 5.27 | 5.29 | 5.29 | 0.01 | 61 | 18 | 0 | 6 | 15 | waiting 2, more work |
| forward 25-33 | 5.30 | 5.30 | 5.31 | 0.00 | 61 | 18 | 0 | 6 | 15 | waiting 2, more work |
| backward 25-33 | 6.10 | 6.12 | 6.14 | 0.02 | 67 | 14 | 0 | 6 | 12 | more work, slower cores, waiting |
| backward 17-24 | 6.58 | 6.61 | 6.62 | 0.02 | 66 | 14 | 0 | 7 | 12 | waiting 2, no free core |
| backward 9-16 | 6.38 | 6.39 | 6.41 | 0.02 | 69 | 14 | 0 | 8 | 9 | waiting 2, no free core |
| backward 0-8 | 6.12 | 6.12 | 6.13 | 0.01 | 72 | 12 | 0 | 7 | 9 | waiting 2, more work |
| step | 0.03 | 0.04 | 0.04 | 0.00 | | | | | | slower cores 2, waiting |
| **epoch** | 45.45 | 45.63 | **45.72** | 0.09 | 66 | 15 | 0 | 7 | 12 | |
| save | 0.08 | 0.10 | 0.11 | 0.01 | | | | | | |

Of 345 calls of `stratum status`, the typical one took 33 ms and the slowest 1% over 61. Three saves took at most 216 ms.
