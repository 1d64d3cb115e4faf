# Import over the wire

**Decision.** The leader of a shared import deals its tasks over Stratum's own wire. A task's output stays on the disk of the process that wrote it and on one other, and is read from there by range.
The dataset's folder or bucket gets only the dataset, and the few kilobytes by which workers find the leader. The claims in a shared store are deleted; b704d41e has them. No bit of a dataset changes.

| 16M edges into a bucket that delays each request by 20 ms | b704d41e, 3 workers | now | b704d41e, 15 workers | now |
|---|---|---|---|---|
| requests | 13,079 | 261 | 20,091 | 696 |
| bytes an edge sent to the bucket, of which the dataset is 7 | 50 | 7.0 | 50 | 7.1 |
| bytes an edge read from it | 105 | 0.0 | 207 | 0.0 |
| seconds | 66 | 17 | 71 | 19 |
| core-seconds, without the server's | 34 | 23 | 98 | 40 |

These are single runs of `benchmarks/import_workers.py` on 4 cores of a busy host, which all processes and the server shared. So the counts hold, and the seconds show only that waiting for the store is gone.
The core-seconds also include [an earlier change](import-on-all-threads.md).

**On separate machines, four times as many gain only 1.39 times, where the goal was 3.** A graph of 0.5B edges took 117 s on 8 machines and 84 s on 32, in one run each, with the same fingerprint.
Clustering took 49 and 42 s of those, so it is what stands in the way.

## The problem

In [the import of 4.7B edges](large-run.md#where-the-time-went), Stratum's own work took 9% of the cores, the store and the tunnels 27%, and 58% were idle. Every output went through the store, and every sweep of the
clustering read its lists from there again. A step took over a second even if it was nearly empty, since claims and receipts were objects that everyone listed. One server that ran out of memory ended all 65 workers.

A clustering with 30 steps for 235 was the other candidate. It would have shortened only the 375 s of that phase, and would have changed every dataset's order. Once a step costs a few round trips and lists are read
from the local disk, little of its gain is left, so the wire came first.

## Choices

- **The leader deals, but its program does not lead.** Whoever comes to a step first opens it. The leader's program is one more member, which calls the service without a socket. So workers do not wait while it hashes ids.
- **Only the steps' records are durable.** Whoever joins lists what it holds, and that one message rebuilds the catalog after the leader's restart and takes over a killed worker's files. A step that was under way is done again.
  Receipts on the leader's disk would have saved that, for a file for each task on a disk that may be NFS.
- **The second copy is made before the receipt.** Copying in the background would overlap with the next task, but then some output has only one copy at every moment, and any lost worker could cost the whole import.
  The leader's own outputs need no second copy, as nothing goes on without it.
- **Neighbours on a ring,** and on another host if there is one. With random partners, any two losses would share an output. After a loss the leader has the missing copies made. If both are gone, the import begins anew:
  computing a lost output again would need inputs that were removed long ago.
- **The holder checks the checksums too.** So a damaged copy is dropped, read from the other holder and made again. The reader's own check stays.
- **Tasks go to those who hold their input.** Each process names the tasks whose lists it has, and takes others' only when its own are done. None runs more than its share of a small step at once.
- **A failed worker stays until others have its files, and its tasks go to the leader.** Otherwise a bad row would end one worker after another, and their outputs would be lost before the leader could name the row.
- **Large records are relayed** through a tree of workers, four to each. The digests of Halvard's features are 250 MB, which the leader would else send 128 times.
- **What all processes read, each reads in another order.** In one order they would all ask the same two holders at a time.
- **Credentials are sealed for each worker.** Putting them beside the dataset would be simpler, but would let whoever can read a bucket change what is imported into it. An option for a copy of them would have broken every script.
- **Smaller tasks.** A shared task may now be 1 MB, not 8. So levels of 32 to 256 MB, which every process clustered by itself on one thread, are shared too. That was not timed apart.

Eight processes sent each other 245 bytes an edge, second copies included, for a graph of 37M edges. That was 254 before the tasks that read edges and features were dealt to their holders.
Such a small graph is clustered in 32 batches, each of which lies with few holders, so most sweeps probably still read from others. A graph of 2^27 links has four batches.

## What was given up

Workers used to finish an import without their leader, and a leader could resume one in a bucket from any host. Now they wait, and the leader needs its folder. Workers also need open ports, and room on their own disks.

## What went wrong

A variant of the answers that serde was told to skip shifted the numbers of all later ones, on one side only. Workers took that for a lost link, and asked again for ever. A worker now gives up after two minutes of such answers.

## What is left

- A task waits for its reads and its second copy, so its core idles meanwhile.
- The longest community is still one task, and each process still makes some passes over all vertices on one thread.
- A slow worker is found anew in each step, which can cost 2 s each time.
