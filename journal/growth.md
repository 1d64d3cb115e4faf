# A long run must not grow

The audit's 91-minute run ([audit.md](audit.md)) ended on the right bits and failed "no growth": agents gained about
1.5 kB an epoch, and `train`, every agent and the coordinator kept a thread and a socket for each machine ever lost.
A job of 200 vertices saves 100 epochs a second, which shows the first in minutes. Resident MB, on a busy host:

| epochs | `train` before | after | agent before | after | coordinator before | after | etcd |
|---|---|---|---|---|---|---|---|
| 5,000 | 21.6 | 18.2 | 20.2 | 18.8 | 15.7 | 14.8 | 44.1 |
| 15,000 | 28.5 | 18.2 | 30.9 | 19.1 | 19.1 | 14.9 | 51.7 |
| 25,000 | 39.7 | 18.3 | 39.1 | 19.2 | 22.3 | 14.9 | 58.3 |
| 40,000 | - | 18.3 | - | 19.3 | - | 15.0 | 58.2 |

etcd looked like a second leak, and is none: it compacts every five minutes, and its memory and its 137 MB of disk
were level from then on. Its files have since [shrunk, and moved into memory](saving.md#and-so-it-needs-no-disk).

## The ledger

Every process held every record, and an agent also read the whole file for each scrub and each `export`. Only the
third of these options was built. The others were argued.

| option | against it |
|---|---|
| Pack records tightly. | It would pass a 91-minute run, and still grow. |
| Forget a record once it is in `events.jsonl`. | It grows while no `train` follows, and one in a new folder could not tell the whole story. |
| Remember the last 256 and those of kept epochs. Read the rest from a disk. | Whoever lags needs a second way to catch up. |

No decision needs an old record, since the latest one names the best epoch and the kept ones. A coordinator therefore
takes over an agent's remembered records, gaps and all. A machine that lags is told whom to ask, and reads their files
in pieces of 64 kB, found by bisection. `train` does the same on a thread. The simulation draws the number of
remembered records from 1 to 32, so that its short runs take these paths.

The price: an agent can no longer rewrite a rotten old line from memory. At first it cut its file there and caught up
from another machine, so a line that was bad on every machine took all later records with it. Now a bad line only leaves
a gap. The scrubber asks three machines a round for it, and whoever catches up passes over it. The submitter does so only
once every machine has said that it lacks the record, since the log has no second chance.

One thing went wrong. A coordinator used to take as long as `train` to page through the ledger, and Ctrl-C relied on
that without saying so. Now `train` keeps its records from one order to the next, and waits for the last.

`train` also kept every epoch for TensorBoard's file, and now drops what it has written.

## Machines that are gone

A lost machine cannot be told from one that is cut off, and if both sides of a cut gave up calling, it would never
heal. Calling everyone from one thread would make a healed machine wait for all the dead ones' timeouts. So a process
writes all the time to the lineup, to whomever it hears, and to the spares that those hear. A new contact gets 3 s.
All others share one place, 6 s each. With six machines lost in 18 minutes, `train` stayed at 30 descriptors and 14
threads, and the coordinator at 14 and 14.

## Arenas

With all that fixed, `train` still crept up in the audit: 22.3 to 23.2 MB between the second and last quarters of 25
minutes. It had twenty of glibc's arenas, and as threads came and went each kept the most that any had used. One arena,
as its children have, would make the planner's threads queue for it. So it fixes the threshold for trimming once it
follows a run, and trims every 2 s. The same figures were then 19.2 and 19.7 MB, in 26 minutes and 99 faults: lower,
and not yet level.

## Shards that nobody reported

A node writes its shard at the step, and reports it after the evaluation. If it is halted in between, the file stays in its
own folder, which was emptied only for a new process. At staleness 7 on real machines that was three shards a stall: 17 MB
in ten minutes, on a node that survived every fault. Runs on one host kill every node often, and hid it. Since d70ffac each release
also removes the files of earlier generations there. It leaves those of later ones, because a release can be carried out late.

## What still grows

The log, TensorBoard's file and each machine's ledger file, which are the run's history: about 500 bytes an epoch on
the submitter's disk. A name and an address for each machine ever seen. With `keep_epochs = "all"`, a record in memory
for each copy on disk.
