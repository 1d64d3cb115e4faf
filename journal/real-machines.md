# Faults on real machines

Emulated machines share a kernel, a page cache and a clock. A missing `fsync` cannot hurt them, and a dead one
answers with a reset where a real one says nothing. So the faults were tried again on separate virtual machines.

Each had AMD EPYC cores and its own disk. Agents were started by hand, and only the submitter had the dataset. A
*power loss* kills every process without closing its connections, and drops what was not synced.

## The audit

[`tests/audit/remote`](../tests/audit/remote/__init__.py) records what [the audit](audit.md) records on one host, and gives it
to the same checker: events as a reader got them, the terminal, `status` twice a second, an export after each recovery, `/proc`
every 3 s, the ledgers, and the disks after each blackout. It was written and run by a model that had not written the system.
A fault is timed from a note made up to half a second before it, and every time is put on the submitter's clock.

Four jobs of 8 x 64 on 20,000 vertices shared a submitter and six machines of 4 cores. They were GCNII on 4 x 2 with TLS and
GraphSAGE on 2 x 2, spilling, both at staleness 0, and GCNII on 2 x 4 and GCN on 4 x 3 with TLS, both at staleness 7. Each used two to
four machines, and had the rest as spares. They met one schedule, so their faults are not independent. Each run ended with
Ctrl-C and twenty epochs on another grid.

Machines were killed, frozen, cut off (also one way, by one link, and in halves for 105 s or more) and came back from losses of power
with empty and old disks. After every blackout one disk was wiped or old. Single processes were killed and frozen, disks hung and
filled, the submitter lost power, a machine was destroyed and replaced, and links were capped at 25 Mbit/s. No frames were damaged
and no ports firewalled this time. `d70ffac` is `35e8be3` with two fixes, one of them for the leak below.

| | `35e8be3` | `d70ffac` |
|---|---|---|
| minutes | 30 | 19.5 |
| faults, counted by job; those on a machine that held nodes | 172; 138 | 125; 92 |
| blackouts that left the announced epoch on two disks | 40 of 40 | 20 of 20 |
| epochs and exports, all with the reference's bits | 13,449 and 132 | 10,781 and 98 |
| long splits, in none of which both sides saved | 8 | 4 |
| jobs that had nodes on the destroyed machine | 0 | 2 |
| the largest node, under a limit of 400 MB | 73 MB | 70 MB |
| stalls timed; median | 54; 5.7 s | 58; 5.7 s |
| the worst for a hung disk; for all else | 8.0 s; 6.7 s | 7.8 s; 6.7 s |
| from the healing to the next epoch: median; worst | 1.7 s; 12.0 s | 1.2 s; 9.4 s |
| bits flipped in weights: caught and the machine named; harmless; saved | 23; 4; 0 | 6; 1; 0 |
| spells of capped links; false stalls | 24; 0 | 12; **1** |
| jobs that failed | **one, by a leak on disk** | **one by that stall, one by a wrong check** |

Both are compared with the reference of `35e8be3`. That of `d70ffac` was too slow, and is identical as far as it got, which is
1,511 to 3,324 epochs. Weights are found in a node by their values, two seconds before the flip. One word had become an index by
then, and ended its node.

### What failed

- **At staleness 7 a disk grew with every stall** (`35e8be3`). A generation that was given up left the shards that a node had written
  and not yet reported, until that node was next started. One machine had 33 shards of 11 dead generations, 17 MB. A check after 20
  minutes found it. The whole record passes, because its last blackouts cleared the folder, and we count it as failed.
  `d70ffac` ended with 13 minutes in which most nodes lived through every stall. Only the latest generation's shards were left,
  and no machine ever had over 2.1 MB of them.
- **One false stall** (`d70ffac`), 4.7 s after every link was capped: "next to nothing was acknowledged for 3.4s". The run went on by
  itself. The two builds have the same wire, so that is 1 in 36 spells. It is not fixed.
- **The check of growth failed one job** (`d70ffac`): etcd's newest members seemed to go from 46 to 58 MB. The check compares members
  by age, and took an old one for newborn whenever a sample had missed it. We first blamed only the samples that are lost while the
  submitter is down, and mending that changed nothing. A machine's own look also misses a process now and then. With ages kept through
  both, the same record passes, at 45 to 47 MB. Another model checked that change.

The check after 20 minutes of `35e8be3` also flagged an agent, at 23 and then 28 MB. It had compared a plan of one node with one of
eight. After a long split the small jobs were often planned again as one node, though `[plan]` pins their grids, and stayed so until
`stratum train` was restarted. At `35e8be3` that took several restarts, and at `d70ffac` the first.

Twice, as a long split healed, a job that was training stalled for up to half a second over its coordinator. No check forbids that.
The table's times leave out the one of them that was its split's first stall, 111 s in: all that job's nodes were on one side.

**Where this is laxer than on one host.** The schedule does not wait for a recovery, so one that the next fault cuts short gets no
verdict, and that fault is not timed. That happened three times at `35e8be3`, and never at `d70ffac`. A fault on a machine with no
node of a job demands no stall of it. No copy was damaged, so no repair was watched. The last twenty epochs were allowed 240 s in these
runs. They took at most 30, and 74 on 1,000 nodes, so the limit is back at 120.

### Rehearsals, and slow links

All but the first were on trial builds of the brake in [crowded-links.md](crowded-links.md). Spells are counted by job.

| build | capped spells | false stalls | after the cap's end |
|---|---|---|---|
| `275209a`, no brake | 4 | 10 | the next epoch within 1.7 s |
| the first brake | 12 | 1 | two jobs saved nothing in the next 13 s |
| the second | 8 | 1 | at most 3 epochs in 10 s |
| one that lets go after 6 s | 8 | 1 | at least one epoch in 10 s |
| the same, only behind a queue | 4 | 0 | **one job was silent for 19.9 s** |
| the same, not restarted by a chance loss; kept | 8 | 0 | the next epoch within 5.2 s |

At 1 Gbit/s the four jobs saved 162, 130 and 160 epochs in 20 s with the first three brakes, and 156 with none. The first and fifth
rehearsals also had 32 other faults, and failed nothing more. The fourth was ended early by mistake, and the fifth's recorder failed
at its last step. Only the first, fifth and sixth went through the checker.

## 1,000 nodes

At `d70ffac` the same recorder and checks ran for 7.6 minutes on 50 machines of 2 cores and a spare. The job was GCNII 25 x 64 on
50,000 vertices, as 50 x 20 and at the end as 40 x 25, with epochs of about 3.3 s. **Every check held.** All 101 epochs and 6 exports had
the reference's bits, and there was no other stall. A trial at `275209a` had saved seven epochs of 50 layers, with no fault or check.

The earlier runs were of the stand-in job as 50 x 20, with epochs of 70 to 120 s, and only their logs were checked. Each saved two or
three epochs with the same hashes, the first two of them checked against the reference. No node passed 327 MB.

| reported after; resumed after its end | `d70ffac` | the seven earlier runs, at worst |
|---|---|---|
| a node is killed | 0.1 s; 0.7 s | 0.7 s; 5.1 s |
| one link is cut for 12 or 13 s | 6.2 s; 0.4 s | 6.1 s; 1.3 s |
| a machine is frozen or cut off for 12 s | 5.9 s; 0.3 s | 6.0 s; 1.9 s |
| a machine is destroyed, mostly the coordinator's | 5.8 s; 33 s | 6.2 s; 53 s |
| every machine loses power, and one disk is wiped | nobody to report it; 14.5 s | not dealt |

## Earlier audits

The same four jobs ran on four machines and a spare, with a recorder that was not kept. The last three schedules also had firewalls on
the nodes' ports, damaged frames and capped links. No bits were flipped. Every epoch and export had the reference's bits, and every
blackout left the announced epoch on two disks.

| | `b7440ff` | `f66a9a5` | `02765c5` | `c947cb6` | `db9541f` |
|---|---|---|---|---|---|
| minutes | 22 | 22 | 31 | 31 | 24 |
| faults, counted by job | 282 | 284 | 344 | 320 | 258 |
| blackouts | 28 | 28 | 24 | 24 | 96 |
| epochs | 4,705 | 4,338 | 9,576 | 5,965 | 8,012 |
| the slowest report | 8.3 s | 8.3 s | 8.7 s | 8.5 s | 6.0 s |
| false stalls, all on capped links | not dealt | not dealt | **26** | **19** | **7** |
| jobs that failed a check | **one** | none | **all** | **all** | **all** |

- **A run that never came back** (`c947cb6`). After a blackout with a wiped disk, one job stalled for the remaining 24 minutes, and lost
  nothing. `stratum train` had asked the wiped machine first, and issued an order for its empty lineup. `db9541f` mended that, and no
  run stuck in 92 such blackouts. After one of them a job still went back to a destroyed machine, and saved nothing for 58 s.
- **False stalls on slow links.** We first blamed delay, but it is loss: the nodes' packets of 60 kB kept the queue full, and agents and
  etcd lost one packet after another.
- **The check of growth failed all four jobs** at `db9541f`, as it compared a `stratum train` that was starting with one that had settled.
- **At `b7440ff` a run could go back to the machines that it began with** after a blackout, and wait 20 s for one that was long gone. So
  one "never recovered" before its record was closed. `1cf2c15` mends that and three small faults.
- Five rehearsals had 617 faults. They found a machine that woke from a pause being said to have a hung disk, and a returning spare that
  logged nodes which ran elsewhere. The recording was wrong three times, once because a clock had drifted by 0.13 s.

Before any audit, three runs of GCNII 8 x 64 on a tenth of the stand-in met 48 faults on three or four machines of 2 cores
(`810e12a`, about `b40925e`, `04fc939`). All 950 epochs had the reference's bits, and the slowest report took 7.3 s.

## What these machines showed that one host had not

- **The first word of a stall blamed the wrong nodes.** With 1,000 nodes, a destroyed machine was first told as five
  broken links between healthy nodes, which were only the echo of their neighbours giving up. The machine was
  named 2.7 s later. A cut between two machines was told, called `resumed` while it still stood, and told again.
  Nothing was saved in between. In the second run each fault's first stall named the right machines.
- **`export` waited for a destroyed machine** until the epoch that it wanted had been pruned, and then failed. After
  `e5a9b9e` it took 3.1 s, as did `verify`.
- **A link counted as silent from its last keepalive,** not from the cut, so in the first run its 6 s were up after
  3.4 s. A pause of 4 s in the network could have cost an epoch.
- **While a newcomer loads, the stall still says that there is no spare.** That lasted a minute on the largest graph.
- **Just after a power loss a machine may say that nobody can supply its tiles,** because its peers are not up yet.
  It was said 3 times in 11, and was over within 4 s each time.

## Two that nobody ordered

In the third epoch of the stand-in job on 64 machines, one machine was lost for good, for a reason that we never
learned. There was no spare. The run named it, said after 20 s that it needed a machine, planned again for the 63
that were left, and resumed 71 s after the stall. Epoch 3 had the same hash as on every other plan.

Another vanished under the largest graph, on 72 machines. We started an agent on a new machine, which took its place
63 s later.
