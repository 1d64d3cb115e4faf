# The main job against the release, the first build and PyG

**Result.** On one host the main job is 1.23 times as fast as at 075f0b3, where the goal was 1.5. An [earlier comparison](memory-is-the-limit.md) of nearly the same code gave 1.11.

Each pair ran in turns on an idle EPYC of 32 cores, with `benchmarks/main_job.py --epochs 3`. The pairs ran at different times. Every run of 32 layers ended with the hash 163c2c650c2a.

| layers | build | seconds an epoch | ratio of medians | from the command to the first save, less an epoch |
|---|---|---|---|---|
| 32 | 075f0b3 | 54.5, 53.6, 54.3 | | 23.7, 8.2, 8.8 |
| | bcf0c180 | 44.3, 49.0, 42.6 | **1.23** | 17.6, 12.8, 11.9 |
| 32 | 7f3bffa | 61.9, 62.3, 59.4 | | 23.1, 6.2, 5.1 |
| | 119a9460 | 44.8, 45.8, 43.6 | **1.38** | 17.2, 10.6, 10.3 |
| 8 | tuned PyG | 32.2, 33.6, 29.8 | | |
| | 119a9460, which chose 11 x 1 | 9.9, 10.1, 9.3 | **3.2** | about 4 |

In the run of 49.0 s, the virtual cores waited 300 s for real ones. In the other five of that pair they waited 9 to 93 s.

**The start is no faster.** After the first run on a host it is 3 to 5 s slower than the release's, and far from the goal of 5 s. We have not found the cause. The figure includes whatever the first epoch takes beyond a later one.

## One node, from 1 to 32 cores

The same turns timed the second epoch of GCNII 1 x 256 on the stand-in, as one node under `taskset`. With a single layer, the encoder, the head and the saving weigh more than in a deep model.

| cores | 075f0b3, seconds | bcf0c180 | ratio of medians | bcf0c180 against its one core |
|---|---|---|---|---|
| 1 | 31.1, 30.9, 29.9 | 20.7, 21.9, 21.2 | 1.45 | 1 |
| 8 | 3.61, 3.67, 3.60 | 2.87, 2.66, 3.00 | 1.26 | 7.4 |
| 32 | 1.57, 1.58, 1.48 | 1.33, 1.27, 1.31 | 1.20 | 16.2 |

So a lone core has nearly the gain that was aimed at, and the gain shrinks as cores are added. That fits the finding that [memory is the limit](memory-is-the-limit.md).
On 32 cores the first save came after 3.4 to 3.8 s, against 8.2 s at best.
