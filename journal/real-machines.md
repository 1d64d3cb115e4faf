# Faults on real machines

Emulated machines share a kernel, a page cache and a clock. A missing `fsync` cannot hurt them, and a dead one
answers with a reset where a real one says nothing. So the faults were tried again on separate virtual machines.

Each had AMD EPYC cores and its own disk. Agents were started by hand, and only the submitter had the dataset. A
*power loss* kills every process without closing its connections, and drops what was not synced.

## The audit

The earlier runs, below, checked only the log. These recorded what [the audit](audit.md) records on one host, and gave
it to the same checker: events as a reader got them, the terminal, `status` twice a second, an export after each
recovery, `/proc` every 3 s, and the disks after each blackout. They were made by someone who had not written the system.

Four jobs of 8 x 64 on 20,000 vertices shared a submitter, four machines and a spare, of 4 cores each. They were GCNII on
4 x 2 with TLS and GraphSAGE on 2 x 2, spilling, both at staleness 0, and GCNII on 2 x 4 and GCN on 4 x 3 with TLS, both at
staleness 7. They met one schedule, so their faults are not independent. Each run ended with Ctrl-C and twenty epochs on
another grid.

Machines were killed, frozen, cut off (also one way, by one link and in halves) and deprived of power, and came back with
empty and old disks. Single processes were killed and frozen, a disk hung, and one machine was destroyed and replaced.
That took 22 minutes, and was done at `b7440ff` and `f66a9a5`. A new schedule of 31 minutes, for the last two builds, added
full disks, firewalls on the nodes' ports, damaged frames, and links capped at 25 Mbit/s. No bits were flipped.

| | `b7440ff` | `f66a9a5` | `02765c5` | `c947cb6` |
|---|---|---|---|---|
| faults, counted by job; those on a machine that held nodes | 282; 241 | 284; 242 | 344; 291 | 320; 235 |
| blackouts that left the announced epoch on two disks | 28 of 28 | 28 of 28 | 24 of 24 | 24 of 24 |
| epochs and exports, all with the reference's bits | 4,705 and 192 | 4,338 and 198 | 9,576 and 254 | 5,965 and 210 |
| the largest node, under a limit of 400 MB | 62 MB | 62 MB | 62 MB | 62 MB |
| stalls timed, but for capped links; median | 99; 5.5 s | 96; 5.6 s | 139; 3.1 s | 115; 3.2 s |
| the worst for a hung disk; for all else | 8.3 s; 6.6 s | 8.3 s; 6.5 s | 8.7 s; 6.5 s | 8.5 s; 6.5 s |
| from the healing to the next epoch: median; worst | 1.4 s; 34 s | 1.4 s; 11 s | 1.1 s; 12 s | 1.2 s; **never** |
| false stalls, all on capped links | not dealt | not dealt | **26** | **19** |
| jobs that failed a check | **one** | none | **all four** | **all four** |

Machines sent each other their clocks twenty times a second, and a fault is timed from the last that arrived. One that
lands before six new epochs counts as a second fault, and is not timed. Those that held nodes away for over 10 s were all
named in time.

### A run that never came back

At `c947cb6` every machine lost power, and one returned with an empty disk. The GCN job then **stalled for the remaining 24
minutes**, through four more blackouts, saying only that "heartbeats to or from nobody keep failing". No node was started, and no
machine that was struck meanwhile was named. Nothing was lost: after Ctrl-C it went on, on another grid, with the reference's
bits. The checker says that it never recovered, and that two exports, which had to show progress, held the epoch at which it stuck.

The cause was found by reading, and fits all of that, but was not reproduced. `stratum train` asks the first machine that joins what
it is doing. The wiped one reports no order and an empty lineup, but has fetched the job from a peer by the time it is asked for it.
`find_cluster` then fills the job's slots from that empty lineup, and issues an order for no machines, which every disk keeps.
The code dates from `1cf2c15`, so `f66a9a5` and `02765c5` have it too. It struck once in the last two builds' 24 such blackouts.

### Slow links raise false stalls

One machine was capped for 25 s, or all of them for 45 s, three times each. Epochs then take about that long, and slowness must
raise no stall. At `02765c5` it raised 5 with one machine capped and 21 with all. One of them blamed the coordinator on another
machine, which failed a second check. Every run went on by itself, within 4 s of the cap's end.

We first blamed delay, but it is loss. Round trips stayed near 130 ms, while the nodes' packets of 60 kB kept the queue full,
and agents and etcd lost one packet after another. More than half of these stalls were theirs, and not the nodes'. See
[crowded-links.md](crowded-links.md).

### The audit again, at `db9541f`

`db9541f` is meant to mend the run that never came back. The same four jobs, recorder and checks ran on it for 24 minutes.
They met the first ten minutes of the schedule above, which hold the blackout that had failed. Then came 22 more blackouts with a
wiped disk, as little as 24 s apart, among kills, freezes, cuts and losses of power. Halfway through these a machine was destroyed and
replaced. The schedule's other 21 minutes were left out, with four of its six spells of capped links. Every kind of fault was still dealt.

That made 258 faults by job, 230 of them on a machine that held nodes. **No run stuck, in 92 blackouts with a wiped disk.** All 96
blackouts left the announced epoch on two disks. All 8,012 epochs and 212 exports had the reference's bits. One job's reference was too
slow, so its last 892 epochs were compared with that of `c947cb6`, which is identical on the first 861. The 67 stalls that were timed
took 3.0 s at the median and 6.0 s at worst. The largest node had 62 MB.

**All four jobs failed two checks.**

- *No false stall:* there were 7, one with one machine capped and six with all.
- *No growth:* the threads of `stratum train` went from 14 to 20. By the end it was being restarted every 24 to 48 s, with one machine
  gone for good, and it had 20 or more just after a start in the first minutes too. In the one record that was read, it was 28
  processes in turn, none with over 28 threads, and each with 11 samples or more had settled at 14 to 16. So the check seems to
  compare young processes with old ones. It has not been replaced, and the failure stands.

No check looks for this one. **Once, a job went back to the destroyed machine,** in the blackout that wiped its replacement's disk. It named
that machine again, and saved nothing for 58 s after the power returned, in which time another blackout and a split struck. Then it went
on by itself. By reading, this is the same race: with only the wiped machine's view, `Order::latest_lineup` falls back to the order's first
machines. It was not reproduced. After the other 90 such blackouts, the next epoch came within 12.1 s.

### What the earlier audits found

At `b7440ff` the GraphSAGE run "never recovered" from its last blackout. Its record was closed 37 s after the
power came back, with four of the six epochs saved. Records now stay open for 120 s, as on one host. The run was so late
because of the first of these four faults, which no check looks for, and which `1cf2c15` mends:

1. **After a blackout a run could go back to the machines that it began with.** It then named one that was destroyed and
   replaced nine minutes before, and waited 20 s for it. That followed 6 of the 12 blackouts after the loss.
2. In three of those stalls a node on a healthy machine "failed: Is a directory". It needed no action.
3. After the submitter lost power, `plan.json` was empty until the next plan was made.
4. `export` called an epoch `corrupt` when both its holders were merely away. That was the one export that failed.

Rehearsals on `eca9a00`, `5c61c5b` and `de53155` had 446 faults. They found a machine that woke from a pause being said to have a hung disk, and
a returning spare that logged nodes which ran elsewhere. Both were fixed before `b7440ff`. Two more, on `d217050` and `36e7767`, had
171 faults. The second was the first to cap every link, and raised 14 false stalls.

The recording was wrong three times, each in a rehearsal, and someone else reviewed each change. One machine's clock had drifted by 0.13 s,
so that a stall seemed to come before its fault. Nodes were credited to a machine after their processes had gone. And a
submitter read an epoch 4 ms after its last heartbeat, so that its time without power was taken for a silent stall.

## The small job, earlier

From here on, machines had 2 cores and 8 GB unless it says otherwise. Times come from `events.jsonl`, against the moment at which the fault
was ordered.

GCNII 8 x 64 with dropout and Adam, on the stand-in at a tenth of its size, with epochs of 1.5 to 3 s. Every epoch
is compared with `stratum reference`. That ran on an AMD machine, and its first 64 epochs also on an Intel one,
with the same hashes.

There were three runs, of 400, 400 and 150 epochs: 4 x 2 on four machines and a spare at `810e12a`, 3 x 2 on three
and a spare at about `b40925e`, and 3 x 2 on three at `04fc939`. The second and third drew their faults at random,
about 12 s apart. **All 950 epochs had the reference's bits, through 48 faults,** and each was logged once, in order.

| fault | times | worst until reported | worst from its end until resumed |
|---|---|---|---|
| every machine loses power | 16 | 3.3 s | 3.6 s |
| one machine loses power | 1 | 2.8 s | 2.0 s |
| one loses power, and comes back with an empty disk | 9 | 3.3 s | 2.4 s |
| a machine is frozen for 11 s or more | 4 | 5.8 s | 0.1 s |
| a machine is cut off | 4 | 7.3 s | 2.3 s |
| the same, one way only | 4 | 6.4 s | 0.6 s |
| one link is cut | 6 | 6.3 s | 1.3 s |
| a machine is destroyed, and the spare takes over | 2 | 5.9 s | 35 s, of which 20 are the wait for it |
| `stratum train` is killed | 2 | training goes on | |

Three of these hit an idle spare, and rightly raised no stall. The second machine was destroyed while the submitter
was dead, so no log timed it. The spare got its tiles from the other machines, and 40 s later `status` found the run
training. Each of four machines cached 118 MB of the dataset: its own quarter, its hubs, and a spare copy of a
neighbour's quarter.

## The stand-in job on 1,000 nodes

50 x 20 on 50 machines, with two spares. Each fault was tried at `810e12a`, and again at `d279a08`.

| fault | reported after | resumed after its end |
|---|---|---|
| a machine is destroyed (first one of etcd's, then the coordinator's) | 3.4 s, 6.1 s | 43 s, 47 s |
| one link is cut for 12 s | 3.8 s, 5.9 s | 0.8 s, 0.4 s |
| a machine is cut off for 12 s | 3.6 s, 6.0 s | 1.9 s, 1.4 s |

Both runs saved the same three hashes as every other plan. The Intel reference was run for the first two, and agrees.
No stall was raised outside these faults, in these runs or in those of [docs/scaling.md](../docs/scaling.md), except
for the two machines that really vanished.

A third run, at `82afaa1`, lost one of etcd's machines in the second of its two epochs. That was reported after 5.9 s,
and the run resumed 43 s after the loss. It had the reference's two hashes, and no other stall. Under limits of 2 GB, the
kernel saw at most 276 MB in a node, 672 MB in an agent and 26 MB in the coordinator.

A fourth, at `b7440ff`, put the same grid on 25 machines of 4 cores, with one spare. Its faults all fell in the second
of two epochs, and both epochs had the reference's hash. Each stall named just the machines that were struck, and there
was no other. The largest node reached 327 MB.

| fault | reported after | resumed after its end |
|---|---|---|
| the machine with the coordinator and a member of etcd is destroyed | 5.8 s | 53 s |
| one link is cut for 12 s | 5.8 s | 0.5 s |
| a machine is frozen for 12 s | 5.7 s | 0.6 s |

Three more had 50 machines and a spare. Each saved two epochs with the reference's hashes, named just the machines that were
struck, and had no other stall. So the receipt that `d217050` added to every call does no harm at this size. No node passed 278 MB.

| reported after; resumed after its end | `d217050` | `02765c5` | `c947cb6` |
|---|---|---|---|
| a node is killed | 0.7 s; 5.1 s, and 0.5 s; 1.0 s | 0.5 s; 3.6 s | 0.1 s; 3.0 s |
| one link is cut for 12 s | 5.9 s; 1.3 s | 6.1 s; 1.1 s | 5.6 s; 1.0 s |
| a machine is frozen for 12 s | 5.8 s; 0.7 s | 5.7 s; 0.7 s | 5.6 s; 0.8 s |
| the coordinator's machine is destroyed | 5.7 s; 45 s | 6.2 s; 46 s | 5.9 s; 44 s |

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
