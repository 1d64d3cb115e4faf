# G7: The audit forgave too much

**How it showed.** Reading the records found bugs that the checker had passed, and the clients that found the rest were no part of the project.

**Fix.** `make audit` has clients (`--clients`), and five faults that take `train` away. The checker now also finds these:

| what passed | now |
|---|---|
| any refusal during a fault | `corrupt` needs a fault that flipped stored bits in the last minute. Ordinary slowness excuses no refusal, and a caller that was not struck may find only struck machines silent |
| any `reason` from `status` | no client is offered `--redo-lost-epochs` unless most machines were destroyed, or told of a cut unless there is one |
| `stopped` while `train` is away | not if epochs are committed afterwards |
| an answer that went back by six epochs | not by one |
| five epochs saved into a cut | none reaches a commit log later than 1 s after the cut has taken hold, by the time of the file, unless it was copied before |
| a lost roster, as `train` was typed again at once | `desk_back_without_train` asks without it |
| weights alone after a blackout | two disks must have the same moments for every parameter |
| the cause `network` | it needs a fault of the network |
| Ray and Slurm | `--launcher` runs their real daemons, each machine with its own network and disk, and adds faults of the scheduler |
| lists of scores, and all but a node's last sample of its spill files | all are judged |
| any silence while a machine was slowed | only what one slowed epoch takes, and none for a node that crawls or disks that block for seconds |
| 30 s of silence from a new `train` | 10 s, while a machine is held away |
| five epochs announced into a fault, in a record without commit logs | none later than 1 s |
| any commit from 20 s after Slurm's batch host was lost | only once the kernel shows a new node |

**Tests.** `test_audit_calls.py` gives the checker a false history for each, but for the roster and the lists of scores.

**What remains** is at the foot of [the list](../../tests/audit/PROMISES.md).

**Cost.** None to a run. The tests take a second.
