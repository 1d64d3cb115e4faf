# What the fixes since f70ca5ab cost

The main job's epoch takes 2% to 5% longer. That is as much as the host's noise, but each of the last twelve pairs shows a loss. Its bits and its bytes between nodes are the same.

`benchmarks/main_job.py --epochs 3` ran in turns on an EPYC of 32 cores. Other tenants took much of the host during the first three runs, so only the last three can be compared.

| turn | commit | seconds an epoch | processor seconds | seconds that its cores waited for the host |
|---|---|---|---|---|
| 1 | f70ca5ab | 64.6 | 4,647 | 1,236 |
| 1 | cb0252b5 | 54.9 | 4,138 | 492 |
| 2 | f70ca5ab | 55.5 | 3,991 | 988 |
| 2 | cb0252b5 | 45.9 | 3,930 | 26 |
| 3 | f70ca5ab | 43.5 | 3,700 | 16 |
| 3 | cb0252b5 | 44.3 | 3,868 | 12 |

The same was done again on a quiet host once every kept epoch had a third holder. All six runs ended with the hash `70934b2b100b8fca…`.

| commit | seconds an epoch, by turn | processor seconds |
|---|---|---|
| f70ca5ab | 44.0, 46.7, 44.5 | 4,376, 4,032, 3,885 |
| b526e1e2 | 47.0, 47.4, 45.7 | 4,021, 4,114, 3,937 |

A third time, with the fixes for notices and for killed processes, all six again had that hash. The host made the first pair wait for processors, and f70ca5ab's second run less so.

| commit | seconds an epoch, by turn |
|---|---|
| f70ca5ab | 47.9, 45.5, 46.4 |
| a79d29d2 | 50.4, 49.0, 46.7 |

A later build was timed in the same way, again with that hash. It was slower in each pair, by 2.7%, 4.8% and 5.4%. Both got faster from turn to turn, so the ranges overlap.

| commit | seconds an epoch, by turn | processor seconds |
|---|---|---|
| f70ca5ab | 45.4, 44.4, 41.5 | 4,448, 3,859, 3,649 |
| 751a9015 | 46.6, 46.5, 43.7 | 4,075, 3,938, 3,812 |

The last one has the fixes for full spares and leavers, which touch saving. It was slower by 1.6%, 4.8% and 2.1%, with the same hash.

| commit | seconds an epoch, by turn | processor seconds |
|---|---|---|
| f70ca5ab | 45.3, 44.0, 45.6 | 4,436, 3,769, 3,844 |
| c1042877 | 46.0, 46.2, 46.6 | 4,013, 3,956, 4,018 |

That covers the third holder of each epoch, and the work that is done twice against a processor's slips.
These have changed too, and have not been timed: int8 and int16, attention, widths that fill no register, saving learned embeddings, draws on edges, the evaluation of links, and import.
