# Stashes park in the stage before

**Decision.** At staleness 0 a stage leaves its earliest stashes in the working matrices and references of the stage before, which waits meanwhile (`node/src/parking.rs`).
The planner spends the room on references and mirrors. The main job then sends **98 GB** between 11 machines, with no spill.

The main job on 11 emulated machines of one host (32 EPYC cores), with TLS, four threads and links of 225 MB/s. Each row is one run of three epochs, and all had the same hashes.

| build, cap, cores as the planner saw them | grid | graph layers by stage (parked) | coded | mirrors | GB between machines, epoch 3 | seconds, epochs 2 and 3 | copying, s |
|---|---|---|---|---|---|---|---|
| b704d41e, 2 GB, measured | 11 x 4 | 8, 8, 8, 8 | no | 235,000 | 141.3 | 49.7, 49.6 | 0.41 |
| parking, 1.9 GB, measured, coding pinned | 11 x 4 | 6, 9 (3), 8 (2), 9 (3) | all | 304,000 | 108.0 | 52.1, 50.1 | 0.71 |
| parking, 2 GB, measured | 10 x 4 | 5, 9 (4), 9 (4), 9 (4) | all | 374,000 | 101.5 | 52.4, 50.8 | 0.95 |
| parking, 1.9 GB, stated as fast | 11 x 4 | likewise | all | 546,000 | 101.5 | 58.4, 56.8 | 0.94 |
| **parking, 2 GB, stated as fast** | 11 x 4 | likewise | all | 691,000 | **98.2** | 60.0, 58.5 | 1.00 |

One host's 32 cores set the pace here, so **coding and mirrors made no epoch faster, and the last two rows are a fifth slower.** Those two ran on another such host, with `core_gflops = 400` only to get the plan
that separate machines get. With default settings one host keeps its old plan, which parks nothing: 48.2 and 45.4 s, against 48.8 and 46.8. No run was made on separate machines.

For those, stated as 4 cores of 100 GFLOP/s, links of 225 MB/s that take 4 core-seconds a GB, and disks of 300 MB/s, the planner gives:

| | cap | spilled matrices | coded | mirrors | seconds |
|---|---|---|---|---|---|
| b704d41e | 2 GB | 4 | all | 225,000 | 70.8 |
| parking only what would spill | 2 GB | 0 | half | 352,000 | 68.0 |
| **parking for mirrors too** | 2 GB | 0 | all | 691,000, which is all that pay | 64.4 |
| | 1.9 GB | 0 | all | 541,000 | 65.6 |
| | 1.8 GB | 0 | all | 279,000 | 67.5 |

These were planned with a parked byte at the price of a handed one. Twelve matrices there and back then took 0.55 s, which is 0.4 of that, and is now the price.

## The problem

A node of the main job needs 8 stashes, 2 working matrices and its references, and then has no room for mirrors. But only one of a machine's four nodes works at a time.

## Options

| option | what it gives |
|---|---|
| Park in the next stage, and take back before handing off | A waiting stage then holds all its 8 stashes, so it cannot have fewer than 8 matrices, and has none free for the last stage. It needs both directions and four copies. Not built. |
| Park in the stage before, in whole matrices | Each stage but the first holds as many stashes as it has matrices, so 32 layers need 9. That ends the spill, and buys no mirror. Not built. |
| **The same, in any idle bytes** | The mirrors' rows of working matrices and the references make room for almost 4 stashes. A small array of the host's makes up the rest. Nodes have 7 matrices in place of 10. |
| Unmap what is idle, and map room for the guest | About 1.2 GB would be zeroed for each stage and batch. Not built. |
| The guest writes into the host's memory, a tile at a time, like a spill | A guest that wakes from a freeze would write into the next generation's matrices. Not built. |

Parking only backward needs no new link and no change to the schedule. The price is that the first stage takes fewer layers, which costs nothing while stages take turns.

## What failed

- **Each stage parked as little as it could, from first to last.** That left a host no room for its own guest, and the first stage still spilled. So one sweep parks all that it can, and a second takes back.
- **The search moved layers away from the three slowest stages.** The first stage is the shortest, and so was never asked. Stages that park are now asked last.
- **Parking only where the winner would spill** left half of the gain, since mirrors are listed last, in the room that is left. The planner now also cuts the winner's grid for a given number of mirrors.

A stage that parks does not also recompute. Copies are not overlapped with work, which could save at most 0.5 s of the main job's epoch.
