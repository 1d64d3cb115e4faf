# A stall is a pause, and etcd is the only authority

The first control plane ended a generation at every stall, and had a vote of its own so that it could outlive etcd. We
replaced it. Now a stall only holds commits back, one rule says what a stall is, and etcd keeps its data on disk.
[docs/recovery.md](../docs/recovery.md) has the result.

This is what decided it. Four machines of one core and a spare trained a 16-layer GCNII whose epochs take 26 to 30 s. Each fault was dealt
once, and no node was started again.

| fault | `stalled` after | `resumed` after it ended | that epoch took |
|---|---|---|---|
| a machine with the coordinator and a member of etcd is cut off for 12 s | 4.9 s | 1.0 s | 41.9 s |
| a machine is frozen for 15 s | 4.6 s | 0.1 s | 41.2 s |
| a machine can hear but not send for 20 s | 4.9 s | 1.4 s | 49.2 s |
| a disk hangs for 12 s | 5.8 s | 0.7 s | 28.7 s |

A fault costs its own length and about a second. A hung disk costs nothing if no epoch ends meanwhile.

## The audit, before and after

One host with a load of 40 to 50, the `small` job, seed 5. Times are medians, with the worst in brackets where a fault came more than once.

| fault | reported, old | reported, new | next epoch after healing, new |
|---|---|---|---|
| a machine is cut off | 5.6 s | 5.0 s (5.0) | 0.9 s (1.5) |
| in one direction | 6.1 s | 5.2 s (5.5) | 1.6 s (1.8) |
| a node is frozen | 6.0 s | 5.0 s | 0.2 s |
| a machine is frozen | 5.8 s | 4.6 s | 0.4 s (0.6) |
| a disk hangs | 7.7 s | 5.5 s | 0.1 s |

The old build fails the check that a fault costs only its length four times in 31 faults, so that check can fail.

## Losing etcd

| on the same machines | what happened |
|---|---|
| All lose power, and one worker's disk is wiped. | etcd came back from its disks. The run resumed from its last saved epoch 6.3 s after `stratum train` was started again. |
| Two of etcd's three members come back with empty disks. | The stall came after 4.6 s, and named `--new-etcd` after 48 s. With that, the run resumed from its last saved epoch in 6.1 s. |

The old design founded a new etcd by itself, and so needed a second vote to keep both sides of a split from doing it
([quorum.md](quorum.md)). That vote had its own holes, such as a wiped machine that forgot how it had voted. Now the run asks the user,
who can know what no machine can: whether the others are gone or only out of reach.

**A disk that was rolled back cannot be told from a good one.** That was our reason for a disposable etcd ([saving.md](saving.md)).
It still holds, so a member that returns to a living quorum is always removed and added anew. Only after a blackout does a member
read its disk, and then the machines' commit logs supply whatever etcd forgot.

## 1,000 nodes

A 25-layer GCNII of width 64 on 50,000 vertices, as 50 x 20 on 50 machines of **one core**, with a spare. Each fault was dealt once, and the
three epochs that were saved have the reference's bits.

| fault | `stalled` after | `resumed` after it ended |
|---|---|---|
| a machine is frozen for 12 s | 4.6 s | 0.4 s |
| so is the coordinator's | 4.7 s | 0.6 s |
| a node is frozen for 12 s | 5.0 s | 0.2 s |
| a node is killed | at once | 13.9 s |

It took three tries to get there. These machines' network passes through a tunnel that carried about 4,000 packets a second each way, whatever we sent.

| build | nodes joined | an epoch |
|---|---|---|
| the old control plane and links | in about 5 s, with no stall | 17 to 19 s |
| heartbeats on every link, and P-384 certificates | not in three minutes | |
| with P-256, and fewer redials | in about 30 s | none in 3 minutes, 36 s of them paused |
| and idle links rest | in about 17 s | 34 to 40 s, less pauses |

A machine there has 980 links, and their heartbeats alone filled the tunnel. Now only one link between two machines has them all the time.
A mesh that needed over 25 s to join was also given up and begun again for ever, so each try now gets longer than the last.

That left an epoch twice as long as before, and a false stall of 6 to 12 s at each start. [packets.md](packets.md) has their causes and cures.

## Size

Lines of Rust, tests included, when the rewrite landed.

| | before | after |
|---|---|---|
| `protocol` | 6,260 | 4,006 |
| `simulation` | 2,460 | 1,469 |
| `cluster` | 6,775 | 7,291 |
| `wire` | 2,270 | 2,535 |
| together | 17,765 | 15,301 |

**We aimed at 10,000 and missed.** The decisions and their simulation shrank by over a third. `cluster` also holds the launchers, the supply of
tiles and the run's folder, which gained streamed checkpoints and private folders at the same time, and `wire` gained links that outlast a cut.
There are 16 timeouts, in one file, and 8 causes of a stall.

A second look, a round later, found little to delete, and the four crates had grown to 17,800 lines. This is what they are for.

| part | lines | without comments and blank lines |
|---|---|---|
| decisions, with the checkpoint store | 4,160 | 3,100 |
| the agent, its supervisor, processes and disks | 1,920 | 1,560 |
| the submitter's session | 1,200 | 980 |
| etcd: client, lease, and the bundled members | 950 | 740 |
| messages and queries | 660 | 460 |
| links between nodes, and TLS | 2,070 | 1,560 |
| the simulation and its scenarios | 1,880 | 1,550 |
| other tests | 1,350 | 1,190 |
| export, verify, status, predict, recompute, and the run's folder | 2,010 | 1,640 |
| Slurm and Ray | 690 | 560 |
| assignments, replanning and tiles | 900 | 730 |

What went was the second loop that `recompute_every` had for following a run, a socket option and a query. Nothing was moved, since a crate for the
commands would change the count and nothing else. The first five rows are the control plane proper, and we see no way to make them much shorter that keeps
every promise. Each mechanism that looked needless turned out to carry one:

| mechanism | what would go with it |
|---|---|
| recalling and mending old records | each epoch told once, however long `stratum train` was away |
| changing etcd's members | a returning member that catches up before it votes |
| the roster, and asking others the way | a blackout that needs no command |
| the monitor's own failure detector | a stall told when the coordinator is what is lost |
| resuming a link's stream | a cut that costs no work |

So with its links and its simulation the floor is about 13,000 lines, and 10,000 is to be had only by giving up some of these.

## A stall during a check

The submitter told stalls from one loop, and a `recompute_every` check left that loop to fetch checkpoints. It also issued three assignments, each with a new failure
detector that counted from zero, and two of them told no stalls at all. Now the session itself logs whatever it hears, slow work runs on another thread while it
listens, and one detector serves all assignments. In the test the fetch never ends: the old build told nothing, and the new one tells a frozen machine within the 10 s.

## A fetch that trickles

The audit found that unplugging one of two machines for about a second sometimes held all commits for many seconds more, with no stall told.
These are cuts of 0.8 to 1.7 s in the audit's job `pair`, with the same seven seeds, on a busy host:

| a control connection times out without | cuts | that cost over their length and 3 s | longest time with no epoch |
|---|---|---|---|
| a packet | 186 | 9 | 11.1 s |
| **a whole TLS record, at most 16 kB** | 198 | 0 | 4.2 s |

We blamed etcd, but in the gap that we traced the coordinator had not even tried a commit. `ss` showed the cause in all six gaps that it watched. The
connection on which a shard was being fetched sent one packet a second, with 59 to 274 kB to go. That looks like [BBR's pacing after a cut](telling.md),
which only the retransmission timer overrides. Each packet put off the fetch's timeout of 2 s. No stall was told, because a machine's
silence was forgotten whenever any other query to it ended. It is now counted for as long as one is under way.

Reno on these connections might also have done, but it would yield to the nodes' traffic on a crowded link, so we did not try it. Packets of 16 kB or more
would still put off the timeout, though a shard's piece then needs fewer of them.

## Wrong guesses

- **That 20 s is long enough to wait for a machine.** Giving up costs an epoch, which may be half an hour. The default is now the length of the last epoch. In the
  first epoch there is no last one, and the plan's prediction stands in.
- **That a new member of etcd can be added before the lost one is removed.** etcd refuses a learner while a member is unhealthy, so beside a hung
  disk the successor never joined. The lost member goes first.
- **That training may resume while the new member is still a learner.** A Ray test lost a second machine 0.1 s after `resumed`, and with it the quorum. Nodes now wait
  until the member on their machine has a vote.
- **That some checkpoint always survives.** When most machines were destroyed, both holders of every kept epoch were among them. `--redo-lost-epochs` now goes back as far as the
  initial weights.
- **That slowness can be told from silence.** The old design tried, with a timeout for each kind of slowness. A node that runs a hundredth of the time, or
  a disk that blocks for 5 s, is now reported like any other silence. That is harmless, because a report no longer costs anything.

## What the simulation found

When the rewrite landed, none of 3,000 schedules, with 23,567 faults, broke a promise, and all four planted bugs were caught. These came up on the way, and
each is now a scripted scenario:

- A coordinator that took over running nodes forgot which epochs had been released.
- After a blackout with an old etcd, generations counted from a lower number, and the submitter ignored them.
- A machine that was the last to renew its lease after etcd's outage was replaced.
- A machine with no slot was chosen to hold a copy while its disk hung.

A review added a fault that makes a machine deaf, and found two more. A spare that heard nothing was still counted on for a copy, which stopped
the run with no stall. And one lost machine hid the broken links of every other, not only its own.

The simulation does not model changes to etcd's members. The second and third wrong guesses above were there, and only tests of real processes found them.
