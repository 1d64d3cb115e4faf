# Faults on real machines

Emulated machines share a kernel, a page cache and a clock. A missing `fsync` cannot hurt them, and a dead one
answers with a reset where a real one says nothing. So the faults were tried again on separate virtual machines.

Each had AMD EPYC cores and its own disk. Agents were started by hand, and only the submitter had the dataset. A
*power loss* kills every process without closing its connections, and drops what was not synced.

## The audit

The earlier runs, below, checked only the log. This one recorded what [the audit](audit.md) records on one host, and gave
it to the same checker: events as a reader got them, the terminal, `status` twice a second, an export after each
recovery, `/proc` every 3 s, and the disks after each blackout. It was made by someone who had not written the system.

Four jobs of 8 x 64 on 20,000 vertices shared a submitter, four machines and a spare, of 4 cores each, for 22 minutes.
They met one schedule of 71 faults, so their faults are not independent.
Machines were killed, frozen, cut off (also one way, by one link and in halves) and deprived of power, and came back with
empty and old disks. Single processes were killed and frozen, a disk hung, and one machine was destroyed and replaced.
About a quarter of the faults came on top of another. Each run ended with Ctrl-C and twenty epochs on another grid.

The jobs were GCNII on 4 x 2 with TLS and GraphSAGE on 2 x 2, spilling, both at staleness 0, and GCNII on 2 x 4 and GCN on
4 x 3 with TLS, both at staleness 7. The same schedule was run again after the fixes that it led to.

| | `b7440ff` | `f66a9a5` |
|---|---|---|
| faults, counted by job; those on a machine that held nodes | 282; 241 | 284; 242 |
| blackouts that left the announced epoch on two disks | 28 of 28 | 28 of 28 |
| epochs and exports, all with the reference's bits | 4,705 and 192 | 4,338 and 198 |
| the largest node, under a limit of 400 MB | 62 MB | 62 MB |
| stalls timed; median | 99; 5.5 s | 96; 5.6 s |
| the worst for a hung disk; for all else | 8.3 s; 6.6 s | 8.3 s; 6.5 s |
| from the healing to the next epoch: median; worst | 1.4 s; 34 s | 1.4 s; 11 s |
| checks that failed | **one** | none |

Machines sent each other their clocks twenty times a second, and a fault is timed from the last that arrived. One that
lands before six new epochs counts as a second fault, and is not timed. Of those, the 22 and 26 that held nodes away for over
10 s were all named in time.

**The check that failed.** The GraphSAGE run "never recovered" from its last blackout. Its record was closed 37 s after the
power came back, with four of the six epochs saved, and three more followed before Ctrl-C. The audit on one host
would have waited 120 s. The run was so late because of the first of these four faults, which no check looks for:

1. **After a blackout a run could go back to the machines that it began with.** It then named one that was destroyed and
   replaced nine minutes before, and waited 20 s for it. That followed 6 of the 12 blackouts after the loss.
2. In three of those stalls a node on a healthy machine "failed: Is a directory". It needed no action.
3. After the submitter lost power, `plan.json` was empty until the next plan was made.
4. `export` called an epoch `corrupt` when both its holders were merely away. That was the one export that failed.

`1cf2c15` mends all four. The first three did not recur, and no export failed, so the fourth was not put to the test.

Rehearsals on `eca9a00`, `5c61c5b` and `de53155` had 446 faults. They found a machine that woke from a pause being said to have a hung disk, and
a returning spare that logged nodes which ran elsewhere. Both were fixed before `b7440ff`. The recording was wrong too, and
was mended before the runs above: one machine's clock had drifted by 0.13 s, so that a stall seemed to come before its fault, and
nodes were credited to a machine after their processes had gone. Someone else reviewed both changes.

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
