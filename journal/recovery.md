# Recovery: noticing a fault in 10 seconds, and only a real one

*A stall no longer ends a generation, and the timeouts below are gone. See [pauses.md](pauses.md).*

Every stall must be told within 10 seconds and name who is unreachable, also when the coordinator or etcd is what is
lost. A slow machine must raise none. [docs/recovery.md](../docs/recovery.md) has the result. This is how it was
tested, and what that changed. Power loss and machine loss on separate machines are in
[real-machines.md](real-machines.md).

## What a kill costs

`benchmarks/recovery.py` on 32-layer Cora, 4 nodes on 2 emulated machines, three runs on a host at a load of 160:

| killed | stall told after | training again after | next save, beyond one epoch | nodes that reload |
|---|---|---|---|---|
| a node | 0.02 s | 0.05-0.07 s | 0.21-0.25 s | 1 |
| the coordinator | 0.08-0.10 s | 0.10-0.12 s | 0.24-0.35 s | 0 |
| a whole machine | 0.01-0.22 s | 0.67-0.77 s | 0.88-1.03 s | its own 2 |

A larger graph adds the time that the one node takes to load its tiles. What freezes or is cut off is told after about
6 s: twelve missed heartbeats, which leaves 4 s for the news to travel.

## The simulation

It drives the shipped agent, coordinator, founding of etcd, narrator and store, the last on a model file system that
drops whatever was not synced. Each schedule draws 2 to 5 machines, a grid, and up to 15 faults from a random subset of
26 kinds. One in twenty has slowness only, and must raise no stall. A disk is harmed only once the last harm has been
repaired, which is where two copies end.

At 0b3ef2f, 100,000 schedules broke no promise: 405,961 faults, 107,068 stalls, 1.9 million epochs and 33 simulated
days in 17 minutes of processor time. The longest that a node was unreachable with no stall told was 9.5 s.

A later reading of the checker found it laxer than the promises. It counted a copy that had ever been synced, and
afterwards asked for only one. Harm to one disk excused every machine's fence, and a stall's clock began up to a tick
late. And it held only the log to "nothing is saved in a stall", so a late commit could hide behind a late line. It now
asks for two copies whenever an epoch is declared saved, a copy is discarded or the power fails, less one until harm is
repaired. No new commit may be asked for once a node has been unreachable for 10 s. With these checks 20,000 schedules
passed, the longest untold stall being at most 9.75 s. Staleness and memory are not
modelled, and an epoch finished before a fault may still be committed in the seconds before the fault is noticed.

### What it found

These runs found only lateness, hangs and one false line in the log. Later ones found
[wrong weights saved after an overflow](telling.md#what-the-shifted-schedules-found), and [two sides that both saved](quorum.md).
Seeds are from the commit before each fix.

| how often | what | fix |
|---|---|---|
| 4 in 1,000 | after a one-way cut or a freeze, a new coordinator began its own 6 s count | the submitter also acts on the agents' own deafness |
| 3 in 6,000 | most of the machines gone for good, one after another: the rest waited for ever, beside spares | wait longer, say so, and go on; since [taken back](quorum.md) |
| 1 in 10,000 (seed 9611) | after a spare took a slot, two agents ranked each other first, and nobody founded etcd | each takes its turn after 3 s |
| 1 in 10,000 (1295) | a frozen node's agent was cut off just as it spoke | agents tell the submitter of their faults too |
| 2 in 30,000 | a bad copy of an epoch that was never saved stayed for ever | it is removed |
| 8 in 100,000 | each watcher was lost just before it would have spoken | see below |
| 3 in 100,000 | two overlapping faults, each under 6 s | see below |
| 1 in 100,000 (7572) | a restarted submitter took "waiting for an epoch" for "going back", and logged `resumed` at epoch 0 | two causes in place of one |

Three of its first complaints were about its own models and bookkeeping: a write that survived a loss of power was not
counted as synced, a rotted line break was counted as a missing record, and a node could freeze before its first sign
of life. Those were corrected there.

**Timeouts do not compose.** Node, agent and coordinator each watch the one before, and each new watcher starts from
zero, so a chain of faults can take 12 s or 18 s. Patching each chain only made the next one rarer. What ended it was
one clock in the submitter, which runs from the last moment when every machine was *known to be well*, whoever is
watching. Making that clock stricter still would have caught overlapping short faults too, but would have taken a
machine that pauses for 2 s again and again for a stall. So only ease that follows a gap of over 4 s is doubted.

### The checks can fail

Four bugs can be planted by a flag, and a test demands that each is caught. The table has the first three.
Eleven more were planted once, by editing the protocol's source. Schedules that caught each, of 2,000:

| bug | caught by |
|---|---|
| `--bug skipped-sync` | 2,000 |
| `--bug one-copy` | 2,000 |
| `--bug missing-fence` (etcd's) | 226 |
| no sync of the shards, of the `epochs` folder, or of the ledger | 2,000 each |
| the user is told before the record is synced | 1,992 |
| a commit on one copy | 1,831 |
| a commit before every node has vouched | 1,313 |
| old epochs are removed before the new one is safe | 180 |
| agents obey an older generation | 67 |
| no scrubbing | 47 |
| replicas are not compared | 30 |
| an older epoch is resumed in silence | **0** |

The agents' fence was caught by none at first, since etcd's fence and the single history hide its absence. It now has
a check of its own. The last bug needs both copies lost, which no schedule does; `tests/test_faults.py` does that on
real processes.

## Naming the right machine

Finding a stall was easier than naming it. All of these were seen on real processes:

- A dead machine was reported as a cut between it and a healthy one, whose nodes were then listed as unreachable. A
  machine that the listener cannot hear either is now simply unreachable, and one that has just come back gets 2 s.
- With 1,000 nodes, one destroyed machine was first told as five broken links between healthy nodes, because a node
  that gives up hangs up on all its peers. A hang-up now names nobody and waits for the real cause.
- Training resumed for 0.2 s in the middle of a cut. A machine is now ready only while it hears all the others.

## A disk that hangs

A review found what no test had: a disk that hangs fails no write, heartbeats go on, and saving stopped in silence. A
deadline on copies would take a large copy on a slow disk for a hung one. So each agent syncs one byte, and if that
does not end the disk counts as refusing writes: the run stalls, copies go elsewhere, and a spare takes over.

At first the byte got 20 s (15944dd), since a busy disk can take seconds over any sync and a false stall costs an
epoch. That was told after 20 to 22 s, and missed the promise. A shorter deadline alone would be wrong: on a loop
device that stood still for 3.5 s at a time under a heavy writer, four of eight such syncs took 9.7 s or more. So the
agent also reads the kernel's count of the sectors that the device has written, and a disk hangs when neither has moved
for 7.5 s. That slow disk raised no stall, and the audit's hung disks were told after 8.6 s at worst. If the device
moves, the byte gets 30 s.

The simulation's limit for a hung disk was then cut from 30 s to 10. Two schedules in 30,000 failed because its model
let an agent start on a hung disk, which a real one cannot, and the model was corrected. Two in 40,000 were real: a
machine that is paused for 4 s skips that time on its own clock. So the submitter also counts, on its clock, how long a
disk has shown no sign of work. A third had a frozen node on such a machine, where a stale word of the coordinator cut
the submitter's probation short. After these fixes 100,000 schedules passed.

## A firewall on the nodes' ports

A node waited 120 s for a peer to join, since a starved peer may take long. But a starved peer's kernel still takes a
connection. So after one vain call of 3 s the node opens a bare connection, and gives up if that is not taken in 4 s.
It opens only one, and watches it like any link: a try every few seconds by each of 1,000 nodes would fill the peer's
queue, which looks just like a firewall. With nftables on one node's port the stall came after 7.3 s. It has not been
tried on 1,000 nodes. Each new generation would have been told as `resumed`, so a stall of links now ends only when
all nodes have joined.

## A restart that another fault hid

Once in the long run, a machine lost power for a second, a node was killed on another, and only the node was named.
Dealing just that pair, 80 times, gave 9 such stalls. There were two causes.

- A loss of power closes no connection, so the coordinator took the new agent for the old one and sent it the next
  generation at once, on which an agent drops its earlier faults unreported. The coordinator now notices for itself
  that a machine which had run nodes no longer has.
- I took that for the whole of it, and 1 of the next 20 still failed. A small job recovers in 50 ms, so the submitter
  may first see the second fault when the nodes already run, and inside a stall it then kept quiet.

With both fixed, all 80 were named. The first fix has since given way to one rule: [telling.md](telling.md).

## An order for no machines

On real machines, [one run never came back](real-machines.md) from a blackout after which a disk was empty. The submitter
took the lineup from that machine's view, and the assignment from its answer a moment later, and in between the machine had
learnt the job. Now the lineup is chosen by the assignment's own order (db9541f).

The window is milliseconds. To open it, a trial build had the submitter ignore views for 1.5 s before it asked. Two machines
were then dealt only that fault:

| | runs | the wiped machine was heard first | never recovered |
|---|---|---|---|
| before | 3 | 6 times | all 3 runs, with the words seen on real machines |
| after | 3 | 17 times | none, in 53 blackouts |

My first trial only slept there, and showed nothing in 63 blackouts: a wiped machine finds its peers through the submitter's
letters, which a sleeping submitter does not write.

## A loss that is not finite is tried twice

At first it ended the run at once, since a job has one history. But one flipped exponent bit gives the same symptom,
and would end a week's run that a restart would have saved. Now the epoch is redone, and only a second divergence with
nothing saved in between is believed. A job that really diverges takes one more epoch to say so.

## What a kill costs on the stand-in job

One run at a93f898, 10 x 4 on a host that had a little other work, with undisturbed epochs of 42 to 48 s. Each kill
came in the middle of an epoch.

| killed | resumed after | the next epoch saved after | started again |
|---|---|---|---|
| a node | 0.8 s | 46.5 s | that node alone |
| the coordinator | 0.5 s | 45.5 s | the coordinator alone |

So a kill costs the epoch in progress, and about a second. The run was stopped before it came to killing a machine.
