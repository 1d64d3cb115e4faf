# The second round of speed, timed as a whole

**Decision.** It stays, as it gives the same bits and won every pair of runs. But both rounds together make the main job only 1.10 times as fast on one host, where the aim is 1.5.
Of this round, only the hand-offs show.

The round is [passes](passes-and-memory.md), [the work around the gathers](gathers-at-full-size.md), and [lent hand-offs](separate-machines.md), whose page also has 11 machines.

`benchmarks/main_job.py --epochs 3` on the stand-in as 075f0b3 imports it, in turns, on an idle AMD EPYC of 32 cores with AVX2. Seconds, for every run:

| | 075f0b3 | 385cb16a |
|---|---|---|
| **an epoch** | 54.7, 53.3, 55.0 | 49.8, 50.2, 45.4 |
| forward and backward work | 44.4, 43.5, 44.2 | 43.6, 43.0, 39.5 |
| waiting for links | 7.9, 8.0, 8.2 | 5.5, 5.7, 5.4 |
| hand-offs | 1.5, 1.4, 1.5 | 0.4, 0.4, 0.4 |
| to the first saved epoch, less one epoch | 33.0, 15.8, 11.2 | 10.2, 11.6, 9.3 |

Every run ended with the [baseline's](baseline.md) hash of epoch 3. The [smaller build](program-size.md) came after these runs.

At 8 layers, with each build's own import from arrays, on such a host:

| | 075f0b3 | 8b4e5b88 |
|---|---|---|
| import | 18, 15, 13 | 9, 9, 10 |
| an epoch in float32 | 13.2, 11.7, 12.5 | 12.4, 11.3, 12.4 |
| in int16 | | 10.9, 10.4, 11.5 |
| in int8 | 9.4, 9.0, 8.8 | 11.6, 10.9, 10.7 |

That build's [link-time optimisation](program-size.md) slowed it, which is how that was found. Without it, and on 075f0b3's import, with equal hashes in each precision:

| an epoch of 8 layers | 075f0b3 | 1ba0ccd6 | medians |
|---|---|---|---|
| float32 | 12.6, 12.6, 12.4 | 10.9, 10.8, 10.6 | 1.16 |
| int8 | 9.2, 9.0, 8.5 | 8.1, 8.1, 7.8 | 1.12 |

**Wrong guess, for the second time: that what a kernel gains on four cores, it gains on 32.** Passes took 10% less there with AVX2, and here the work is within 2% of 075f0b3's in two pairs of three.
Either memory's bandwidth is the limit, or the 32 cores are threads of fewer. [The profile](gathers-at-full-size.md) has signs of the first, and products that take twice as long on 32 cores point to the second.
Neither has been measured on an idle host, and that must come before more work on kernels.
