# The independent audit

[docs/promises.md](../docs/promises.md) says what is promised and checked. This page has the method, and for the first five rounds,
what was found in the system, the runs, and what was wrong with the audit itself. Each round had a new checker. The control plane was
then rebuilt, and [audit-of-pauses.md](audit-of-pauses.md) has the round that followed.

## The method, and why

The tests that come with a protocol share its author's picture of it. The audit was written from the documents and
`stratum --help`. The layout of a machine's folder and the names in a shard were learnt by looking at a disk.

| need | options | taken |
|---|---|---|
| lose unsynced writes | `LD_PRELOAD` that buffers writes; a real file system | A loop-mounted ext4 for each machine, shut down without a flush as xfstests does. A preload cannot reach etcd, which is Go, and would model only the calls that its author thought of. |
| damage frames | a proxy; nftables | nftables overwrites a byte in flight. A virtual link does not verify TCP's checksum, and no address has to change. |
| leave nothing behind | track every process; namespaces | One PID, mount and network namespace for the whole audit. |
| see both sides of a split | a `train` on each side; the disks | Each machine's ledger, twice a second. A second `train` would have a vote. A line holds the epoch's duration, so an epoch that is committed twice shows as two lines. |
| know the right bits in an endless run | compute them first; alongside | `stratum reference` runs alongside, held 50 epochs ahead. |
| find weights and stash in memory | debug symbols; content | Content: the reference's values, and pages that change. It needs no knowledge of the node, and it found a copy of the weights that nothing was checking. |

With unlimited links the cluster ran two to five times as fast as the reference, which would have needed hours to
catch up with the long run. At 20 Mbit/s an epoch took 2.5 s, too slow for 200 faults. 150 Mbit/s gives 0.4 s.

Each flip used to have a run of its own. Now a run takes up to ten, one after another, and a wrong epoch is laid to
the latest. To find unguarded buffers, a preloaded library that was not kept noted where each allocation was made, and
flips were spread evenly over those places. That got 4 of 1,061 through on the third round's early builds, where choosing
by content got none of 2,799. One was a loss, and three were in a thread's scratch or trays. On de53155, 1 of about 600
chosen by content got through.

## The first four rounds

No process, network or disk fault ever produced a wrong hash, a lost epoch or an epoch inside a stall. What broke was
the telling, the catching of flipped bits, recovery, and slow growth. This file at 275209a has each finding and each run.

| round | commits | faults | long runs |
|---|---|---|---|
| first | cf025fd to 1a401cc | 984 in 26 runs | 91 minutes and 375 faults on 43eeab5: the right bits, but seven victims unnamed, and it grew |
| second | 8766b70 to 82afaa1 | about 1,500 in short runs, and 57 on real machines | two of 90 minutes on 8766b70: all held. The engine changed afterwards |
| third | b7440ff, f66a9a5 | 2,817 in 37 runs, of which four failed; 5,860 flips | three of 91 minutes on b7440ff: all held |
| fourth | c947cb6, db9541f | 3,415 in 57 runs, of which two failed; 3,860 flips | three of 91 minutes on c947cb6: all held. None on db9541f |

| | found | state |
|---|---|---|
| 1, 4, 17 | The log was never synced. `export` waited for a machine that was gone for good. After a blackout nobody seemed to have a machine's tiles. | fixed |
| 2, 3, 5, 6, 12, 14, 16, 22, 23, 25, 26, 28 | Victims were named late or not at all, and healthy machines were blamed. | fixed: [telling.md](telling.md) |
| 7, 13, 15, 18, 21 | Flips in weights, the stash, the graph or a loss were saved, or blamed on another machine or the learning rate. | fixed: [silent-faults.md](silent-faults.md) |
| 8 | Flips in working rows can be saved: 4 of 152 at first, and then about one in a thousand. | **open** |
| 33 | A flipped exponent makes a step overflow. The epoch is redone rightly, but no machine is named. | **open** |
| 9, 10 | Agents, `train` and the coordinator grew with every epoch, and with every lost machine. | fixed: [growth.md](growth.md) |
| 11, 19, 20, 34 | **Silent stalls:** a hung disk; up to 17 s after a short cut; a disk that filled between a copy and its record; 120 s after a damaged call under TLS. | fixed, the second on Linux 6.15 and later |
| 24, 38 | Founding etcd afresh stalled a run that had recovered. | fixed |
| 29, 31, 36, 44 | **Runs that did not recover,** or slowly: a lone node with a full disk; going back to machines long gone; two founders of etcd by turns; an order for no machines after a wiped blackout. | fixed: [recovery.md](recovery.md) |
| 27 | A short cut with another fault straight after it was told after 10.3 s. | narrowed again in the fifth round, and still among the promise's ends |
| 30, 42 | A needless stall of 0.2 s, some 3 s after a full disk was freed. | fixed in 3348482 |
| 32, 37, 39 | When a cut or a split heals, a late word can blame a healthy machine, or stall the run for a moment. | rarer, and **open**: see 50 |
| 40, 41 | Disks that all block for seconds were taken for a fault, and ended etcd's lease. | fixed, the last in 80ee38c |
| 43 | One healthy agent vanished, while tests that signalled stale process ids ran on the same host. | not seen again |
| 45 | On real machines, links capped at 25 Mbit/s stall runs. | much rarer, and **open**: [crowded-links.md](crowded-links.md) |
| 35, 46 | The check of growth failed for etcd's memory, the desk's disk and `train`'s threads. | the check was wrong: see [below](#where-the-audit-was-wrong) |

## The fifth round

It added what no round had dealt: splits that outlast every wait, the loss of most machines, crowded links, records of TLS that
claim to be longer than they are, and a short cut that hands over to a hung disk. Slow disks joined the usual deal. 40 rehearsals
came first, on 275209a and the builds that followed it.

| | found | state |
|---|---|---|
| 47 | **On 275209a both sides of a long split saved,** 275 and 264 epochs, and another run resumed from epoch 579 after 826 was announced. Until then only the simulation had shown that. | fixed in e0ee7dc: [quorum.md](quorum.md) |
| 48 | A lengthened record of TLS left a run silent for 10.6 s, and machines unreachable for up to 19 s after the damage had ended. | fixed in c4425b9 |
| 49 | **Each stall could leave shards in a node's outbox.** It was found on real machines. After some 80 faults that kill no node, at staleness 7 (pair 4000), the fullest outbox held 21.6 MB on 35e8be3, and 2.5 MB on d70ffac. | fixed in d70ffac |
| 50 | When a split heals, a run that is training can stall for a moment over its coordinator or etcd, or name a healthy machine. It did so after about one split in ten. In twins 3020 the log had resumed and caught up, and then called the far side unreachable once more. | **open**; mostly excused, as it comes within a recovery |
| 51 | An epoch was committed in the instant of a split, and then by the other side. The log gave the first commit's holders (flat 3017). Both had synced a copy. | **open** |
| 52 | **10.3 s with no epoch and no stall** (relay 4027). A firewall fell on the nodes' ports 0.1 s after `resumed`, and went after 5.5 s. The first epoch, which takes about 2.5 s there, came 4.7 s later. | **open** |
| 8, 33 | Two flips saved a wrong epoch, both in the job that spills: bit 0 of what looks like an activation, and bit 16 of a gradient. One flip overflowed, and no machine was named. | **open** |

### Its verdict

This is about **d70ffac**. The audit began on 35e8be3, and found a leak on disk there.
d70ffac mends that, and lets a run that has shrunk grow again. The two differ in nothing else.

| on one host | d70ffac | 35e8be3 |
|---|---|---|
| runs, and those that failed a check | 39 and 1 | 48 and 1 |
| faults | 2,080 | 2,482 |
| saved epochs | 43,783 | 57,871 |
| splits of two minutes, and those in which both sides saved | 16 and 0 | 26 and 0 |
| slowest report of a fault that stopped a healthy run | 8.8 s | 9.6 s |
| flipped bits, and those that saved a wrong epoch | 1,550 and 0 | 3,100 and 2 |

**On neither did a fault of a process, network or disk give a wrong hash, lose an epoch, save one in a stall or break a
cap.** Every flipped weight that mattered was caught before it was saved, and its machine named.

**Three unbroken runs of over 90 minutes on d70ffac** held every promise, ended on the reference's bits, and grew no more than the check
allows. So did three on 35e8be3. `pipeline` is at staleness 7.
The check of growth was [corrected](#where-the-audit-was-wrong) while they ran, and they pass the old and the new.

| commit | job, seed | minutes | faults | epochs | slowest report | breaches |
|---|---|---|---|---|---|---|
| d70ffac | pipeline, 292 | 90.6 | 293 | 4,493 | 8.1 s | none |
| d70ffac | soak, 291 | 90.7 | 356 | 9,589 | 8.0 s | none |
| d70ffac | soak, 290 | 90.9 | 345 | 7,303 | 7.9 s | none |
| 35e8be3 | pipeline, 192 | 91.7 | 303 | 4,590 | 7.9 s | none |
| 35e8be3 | soak, 191 | 91.9 | 352 | 7,881 | 8.1 s | none |
| 35e8be3 | soak, 190 | 92.0 | 351 | 6,979 | 8.1 s | none |

What failed, or is still wrong:

- **One run on d70ffac was silent for 10.3 s.** A firewall stood on one machine's nodes for 5.5 s of a generation's first epoch, too short
  to be found. That epoch was saved 4.7 s after it went, and no stall was told.
- **2 of 1,800 bits flipped in activations and sums saved a wrong epoch, unnoticed.** Both fell on 35e8be3, but d70ffac has the same
  nodes. One more was redone rightly, but no machine was named.
- **On real machines a job stalled falsely,** in 1 of 12 spells with links capped at 25 Mbit/s. It went on by itself. Another job
  failed the check of growth there, since the recorder took old members of etcd for new ones. It passes with their true ages.
- **When a split heals, a run that is training can stall for a moment,** and may name a healthy machine. The checker excuses that
  while a run recovers. Once, on 35e8be3, it came later and failed the check. Nothing was lost.
- After a split, an epoch that was computed again can be logged with the holders of the commit that was given up. The run that showed
  this, on 35e8be3, at first failed a check that took that commit for saved. The check was wrong, and the run is not counted as failed.

This table adds up both commits, whose nodes are the same.

| flipped in | flips | harmless | caught, its machine named | caught, but none or another too named | wrong epoch saved | share caught |
|---|---|---|---|---|---|---|
| weights, in any layout and version | 900 | 68 | 832 | 0 | 0 | 100% |
| the optimizer's moments | 900 | 1 | 899 | 0 | 0 | 100% |
| stash and other activations | 900 | 465 | 431 | 3 | **1** | 99.8% |
| partial sums, and what else changes | 900 | 600 | 295 | 4 | **1** | 99.7% |
| edges and their scales | 900 | 187 | 713 | 0 | 0 | 100% |
| spill files | 150 | 81 | 69 | 0 | 0 | 100% |

Harmless means that the bits came out right with no stall, as when the word was not read again. The share is of the
others. Memory is told apart by its content, so the third to fifth kinds are approximate. Many flips in edges are caught by a
check of bounds, which ends the node.

### The runs

The code was frozen at 35e8be3, and again at **d70ffac** for finding 49. No run was repeated, and none is left out. All were judged
at the end by the newest checker. The long ones are [above](#its-verdict). Most others took 6 to 12
minutes. A seed with `h` was harsh, and one with `a` was dealt only a few kinds of fault, by name.

| job, on d70ffac | seeds | faults | epochs | slowest report, s |
|---|---|---|---|---|
| flat | 4009 h, 4021, 4033 a, 4034 a | 106 | 1,617 | 8.8 |
| grid | 4005 h, 4018 a, 4019 | 103 | 2,738 | 8.7 |
| pair | 4000 a, 4012 h, 4022 | 155 | 2,704 | 7.6 |
| pipeline | 4003 h, 4004 a, 4035 a | 75 | 1,113 | 7.3 |
| relay | 4010 a, 4017 h, 4027, 4036 a | 147 | 1,569 | 6.0 |
| sealed | 4007 h, 4028 | 72 | 897 | 8.0 |
| spill | 4008 h, 4020 | 70 | 812 | 7.2 |
| threads | 4013 h, 4024 | 73 | 1,504 | 6.2 |
| tight | 4011 h, 4023 | 67 | 1,110 | 6.0 |
| triplets | 4002 a, 4006 a, 4016 h, 4026, 4031 a, 4032 a | 93 | 4,050 | 7.1 |
| twins | 4001 a, 4014 h, 4015 a, 4025, 4030 a | 125 | 4,284 | 7.8 |

| job, on 35e8be3 | seeds | faults | epochs | slowest report, s |
|---|---|---|---|---|
| flat | 3008 h, 3017 a, 3022, 3037 a, 3103 a | 149 | 10,453 | 9.2 |
| grid | 3005 a, 3007 h, 3013, 3039 h, 3101 a | 177 | 3,912 | 9.6 |
| pair | 3009 h, 3025, 3038 a, 4000 a | 198 | 3,232 | 8.0 |
| pipeline | 3006 a, 3016, 3027 h, 3032 a, 3041 h, 3102 a | 208 | 2,663 | 8.2 |
| relay | 3014 a, 3015 h, 3033 | 122 | 1,458 | 7.2 |
| sealed | 3004 a, 3012 h, 3030 | 104 | 1,472 | 7.4 |
| spill | 3019, 3024 h | 83 | 1,008 | 6.1 |
| threads | 3021 h, 3029 a, 3031 | 94 | 1,917 | 8.0 |
| tight | 3010 h, 3026 a, 3028 | 117 | 1,592 | 8.1 |
| triplets | 3002 a, 3003 a, 3018 h, 3035 a, 3036 | 89 | 3,925 | 7.6 |
| twins | 3001 a, 3011 h, 3020 a, 3023 a, 3034, 3040 a | 135 | 6,789 | 8.1 |

**relay 4027 fails** for finding 52, and **twins 3020** for finding 50. Relay 4036 was aimed at 52 afterwards.
**flat 3017 failed the checker that it ran with,** for committing epoch 6298 twice. The first commit
was in three ledgers of five, but not in one holder's, so by the protocol it was never saved. The check was corrected, and the record passes.

The flips were dealt to grid, pipeline, spill, threads, tight and flat: 100 of each kind to each on 35e8be3, and 50 on d70ffac.

### Growth

In the `soak` job `train` and the first machine's agent are never killed, so that a leak can show. That leaves out blackouts, the
erasing of etcd and the loss of the desk, which `pipeline`, at staleness 7, has.

These are medians of the second quarter and of the last, in MB, for the largest process of each role. The disks hold the run's history.
A dash means that etcd's oldest member differed in age, so that it was compared only by class.

| commit, seed | node | agent | coordinator | `train` | etcd | most descriptors; threads gained | the desk's disk | the fullest disk |
|---|---|---|---|---|---|---|---|---|
| d70ffac, 292 | 33.0, 33.0 | 26.8, 25.6 | 15.4, 15.6 | 20.1, 21.0 | - | 3; 4 | 1.0, 2.1 | 8.5, 9.2 |
| d70ffac, 291 | 18.9, 19.1 | 28.8, 29.4 | 15.1, 15.3 | 20.4, 20.9 | 55.1, 54.4 | 3; 1 | 1.9, 4.4 | 4.8, 6.6 |
| d70ffac, 290 | 19.4, 19.4 | 27.6, 27.7 | 15.3, 15.3 | 20.0, 20.3 | - | 2; 1 | 1.5, 3.4 | 4.5, 6.1 |
| 35e8be3, 192 | 33.6, 33.7 | 26.0, 26.7 | 15.4, 15.4 | 19.8, 20.7 | 55.7, 53.9 | 2; 1 | 1.0, 2.2 | 10.1, 10.7 |
| 35e8be3, 191 | 19.2, 19.3 | 29.4, 29.5 | 15.2, 15.3 | 19.9, 20.5 | - | 1; 1 | 1.6, 3.6 | 5.1, 6.1 |
| 35e8be3, 190 | 19.3, 19.3 | 28.9, 29.0 | 15.2, 15.3 | 20.0, 20.5 | - | 2; 2 | 1.5, 3.3 | 5.3, 7.2 |

So "no growth" means within the check's allowance, and not level to the byte. **The check passed finding 49.** In the run aimed at it,
the fullest disk went from 23.9 to 28.1 MB, where 28.9 was allowed. On d70ffac it went from 11.7 to 12.0.

## Where the audit was wrong

Each change that lets more records pass was reviewed by an author of the system.

- It read the hard `RLIMIT_AS`, and called agents uncapped. The kernel enforces the soft one.
- It wanted no validation score where the reference had none, but a run also evaluates its last epoch.
- It held one fault to the next one's stall, in two ways.
- It ran `verify` 5 s after damaging a copy, and called that unrepaired. Now every damaged file is watched for 60 s.
- It took a spare's filling disk, its agent's new pipes, and the larger nodes of a plan for the survivors for growth.
- Its allowance for memory was so wide that the known leak passed. The slack was halved.
- It called a machine healthy that a second fault had struck: at first whatever that fault was, and then if it only might
  stall a run. Now that machine's nodes may be named, unless it lost only its coordinator or its member of etcd.
- **It stopped timing a silence when the fault was healed**, and so passed a record with finding 19 in it.
- It took "m12" in a reason for a naming of m1, and an observer that failed would have left a record with no breach.
- It took a member of etcd that fills out, and the epochs that Ctrl-C fetches, for growth. Members are now compared by age.
- It compared the threads of a `train` that had just started, 16 to 32 for some 12 s, with those of a settled one, mostly 14 to 17. They are
  now compared apart. Four planted leaks are caught by the old check and the new alike. A first replacement missed one of them.
- It excused a silence until a slowed run had recovered, let one name stand for all of a fault's nodes, and ignored a `status` that failed.
- Its reading of ledgers took a torn line for a new commit, ended the user's leave too soon, and called a commit saved that one of its
  holders did not know of.
- Its median of an agent's descriptors and threads mixed its duties, if the commonest held for under half a quarter. Looked at after 83 minutes, soak 291
  so went from 31 descriptors to 39. With the same duties it had 38, 39, 39 and 39 by quarter. Only those samples are now compared.
