# Faults on real machines

Emulated machines share a kernel, a page cache and a clock. A missing `fsync` cannot hurt them, and a dead one
answers with a reset where a real one says nothing. So the faults were tried again on separate virtual machines.

Each had 2 cores of an AMD EPYC, 8 GB and its own disk. Agents were started by hand, and only the submitter had the
dataset. A *power loss* kills every process without closing its connections, and drops what was not synced.
Times come from `events.jsonl`, against the moment at which the fault was ordered.

## The small job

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
