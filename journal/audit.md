# The independent audit

[docs/promises.md](../docs/promises.md) gives the verdicts. This is how they were reached: the method, every run, what
was found in the system, and what was wrong with the audit itself. There were two rounds. The first ran on one busy 32-core host, mostly at a
load average of 130 to 260. The second, after its findings were fixed and the engine reworked, was made by a new checker
on virtual machines of 2 to 8 AMD EPYC cores, with up to three runs on each.

## The method, and why

The tests that come with a protocol share its author's picture of it. The audit was written from the documents and
`stratum --help`. The layout of a machine's folder and the names in a shard were learnt by looking at a disk.

| need | options | taken |
|---|---|---|
| lose unsynced writes | `LD_PRELOAD` that buffers writes; a real file system | A loop-mounted ext4 for each machine, shut down without a flush as xfstests does. A preload cannot reach etcd, which is Go, and would model only the calls that its author thought of. |
| damage frames | a proxy; nftables | nftables overwrites a byte in flight. A virtual link does not verify TCP's checksum, and no address has to change. |
| leave nothing behind | track every process; namespaces | One PID, mount and network namespace for the whole audit. |
| know the right bits in an endless run | compute them first; alongside | `stratum reference` runs alongside, held 50 epochs ahead. |
| find weights and stash in memory | debug symbols; content | Content: the reference's values, and pages that change. It needs no knowledge of the node, and it found a copy of the weights that nothing was checking. |

With unlimited links the cluster ran two to five times as fast as the reference, which would have needed hours to
catch up with the long run. At 20 Mbit/s an epoch took 2.5 s, too slow for 200 faults. 150 Mbit/s gives 0.4 s.

## What was found

No process, network or disk fault ever produced a wrong hash, a lost epoch or an epoch inside a stall. What broke was
the telling, the catching of flipped bits, and slow growth. Findings 1 to 12 are the first round's.

| | found | state |
|---|---|---|
| 1 | `events.jsonl` was never synced. After its machine lost power it was empty, `status` said epoch 0 with 437 saved, and the log then read `resumed` at epoch 0. | fixed |
| 2 | A dead machine was reported as a cut between it and a healthy one, whose nodes stayed listed as unreachable for the whole stall. | fixed |
| 3 | A lost etcd quorum named no machine. | fixed |
| 4 | Once a machine was gone for good, every `export` waited 60 s for it and then failed, as the epoch had been removed meanwhile. | fixed |
| 5 | Frames damaged by one machine were blamed, fifteen times running, on whichever healthy node hung up next. | fixed |
| 6 | A machine that held the coordinator and was back within seconds, wiped, was not named. Nor was a one-member etcd that lost its data. | fixed |
| 7 | One of the first 8 flipped weights was saved as a wrong epoch. So were 1 of 8 flips in the stash, and 2 of 8 in the graph. | fixed by checksums on transposed weights, matrices and edge lists |
| 8 | Flips in working rows can still be saved: 4 of 152. | rarer, and open: 1 of 290 on 8766b70, 1 of 540 on 1159a5d, both in sums at staleness 7 |
| 9 | Agents grow by about 1.5 kB an epoch, `train` by 0.8 and the coordinator by 0.4. Nodes do not. | fixed: [growth.md](growth.md) |
| 10 | `train`, each agent and the coordinator keep a thread and a socket for every machine that was ever lost. | fixed: with 12 machines lost in 8 minutes all held |
| 11 | A disk that hangs without an error stopped the saving in silence. This one was found by reading, and its fault added afterwards. | fixed: told after 22 s at first, and now after 8.5 |
| 12 | A machine lost power for a second, and a node was then killed on another. The stall named only the node. | fixed |
| 13 | **Two of 300 flipped weights were saved**, at staleness 7. A step checked all versions and then made a new digest of all, which vouched for a flip between the two. With two batches an epoch the bad version was used and dropped before replicas compared; with one partition there is no replica. | fixed in 636e023: 0 of 1,510 since |
| 14 | Of two machines, the coordinator's came back wiped while the other lost power, both within 4 s. The stall named only the other. | fixed in 1159a5d |
| 15 | A flip in rows that are being handed on is blamed on their receiver, at times on another machine. | open |
| 16 | A node was frozen, and another machine killed 3.9 s later. The stall was told at once, but named the frozen node, which had been replaced at 6.0 s, only at 11.6 s. | open: seen once, on 1159a5d |
| 17 | After a blackout of real machines, a stall may say for a second that nobody can supply a machine's tiles. | open; it ends by itself |
| 18 | A weight whose top exponent bit was flipped made a step overflow. The epoch was redone and came out right, but the stall blamed the learning rate and named no machine. | open: 1 of 120, on 82afaa1 |

Fixes 1, 4 to 7, 13 and 14 were checked by running the failing seed again, and the others by every later run. A seed does
not fix the instant of a flip, so for 13 the evidence is the count, and a unit test.

## The first round

It dealt 984 faults of 31 kinds in 26 runs, which saved 17,942 epochs, on commits from cf025fd to 1a401cc. The logs of
five runs on real machines ([real-machines.md](real-machines.md)), with 54 faults, were checked too. Its long run, 91
minutes and 375 faults on 43eeab5, ended on the reference's bits, and failed twice over: seven stalls did not name their
victim, and it grew. The largest agent went from 24.0 to 29.5 MB, 43 to 50 descriptors and 32 to 39 threads.

## What the second round added

Reading the documents afresh showed promises that nothing checked.

- Faults: a firewall on the nodes' ports, also while a generation starts; an agent that starts on a hung disk.
- Jobs: every node had had one thread, and a cap twenty times its size. Two jobs mend that.
- "Nothing is saved" had been held only against the system's own word that it was stalled. Now it is also held against
  the fault.
- The best epoch and epoch 0 stay; a killed node costs at most 15 s.
- The allowance for memory was so wide that the known leak, 24.0 to 29.5 MB, passed it. Its slack was halved.
- The long run's first agent, which is spared so that a leak can show, was killed by its supervisor whenever it was
  frozen for long. It is no longer frozen alone.

## The runs of the second round

Eighteen rehearsals on earlier builds (569 faults, 11,707 epochs) found nothing in the system, and 331 flips beside them
saved one wrong epoch, in sums. The product then changed three more times during the audit, so the short runs were made
four times. Each took 10 to 13 minutes. Seed, faults and epochs:

| scenario | 8766b70 | d8a8b20 | 1159a5d | 82afaa1 |
|---|---|---|---|---|
| grid | 406: 60, 1,091 | | 428: 46, 1,120 | |
| threads | 405: 51, 834 | 415: 57, 1,090 | 426: 52, 1,097 | 436: 43, 741 |
| pipeline | 403: 43, 713 | 413: 52, 699 | 424: 44, 915 | 435: 38, 598 |
| pair | 401: 49, 1,199 | 416: 48, 913 | 421: 49, 1,080 | 431: 49, 949 |
| tight | 402: 49, 792 | 412: 45, 841 | 422: 53, 1,053; **finding 16** | 433: 53, 772 |
| spill | 404: 43, 538 | 414: 49, 628 | 425: 47, 632 | 434: 45, 636 |
| flat | 407: 48, 857 | 411: 60, 1,076 | 423: 51, 840 | 432: 46, 1,082 |
| pipeline; hung and slow disks, firewalls | 408: 41, 457 | | 427: 41, 452 | |
| pair; power, disks and etcd's data | 409: 46, 587; **finding 14** | | 409: 47, 570 | |
| pair; power and disks | | | 429: 57, 353 | |

On 82afaa1, 120 bits each were flipped in weights, stash and sums, on five jobs. Of them 108, 59 and 28 were caught, and
the rest were harmless. [promises.md](../docs/promises.md) has the larger count, on 1159a5d.

The faults on 1159a5d:

| fault | count | reported after, s: median / worst | saving again after healing, s |
|---|---|---|---|
| blackout | 12 | - | 2.1 / 5.1 |
| blackout_and_disk_loss | 16 | - | 2.4 / 28.3 |
| corrupt_copies | 12 | 0.0 / 0.1 | 0.3 / 1.9 |
| corrupt_frames | 11 | 0.4 / 2.0 | 1.2 / 2.1 |
| crawling_node | 7 | - | 1.3 / 2.1 |
| cut_link | 12 | 5.6 / 5.8 | 1.3 / 16.0 |
| cut_machine | 17 | 5.7 / 6.6 | 1.4 / 4.9 |
| cut_one_way | 10 | 5.9 / 6.5 | 1.5 / 3.2 |
| empty_disk | 27 | 5.7 / 5.9 | 2.2 / 3.7 |
| erase_etcd | 12 | 0.3 / 0.4 | 0.2 / 1.1 |
| firewall_at_start | 20 | 0.0 / 0.1 | 2.0 / 2.7 |
| firewall_nodes | 24 | 6.4 / 6.6 | 1.5 / 12.3 |
| freeze_agent | 10 | 5.8 / 5.9 | 0.4 / 1.8 |
| freeze_coordinator | 10 | 5.9 / 5.9 | 0.2 / 1.2 |
| freeze_etcd_quorum | 11 | 4.7 / 5.0 | 0.2 / 12.1 |
| freeze_machine | 14 | 5.7 / 5.8 | 1.2 / 1.6 |
| freeze_node | 10 | 5.9 / 6.1 | 0.5 / 1.2 |
| full_disk | 10 | 0.2 / 0.3 | 0.8 / 2.0 |
| hung_disk | 16 | 8.1 / 8.5 | 1.1 / 2.3 |
| hung_disk_at_start | 15 | 0.1 / 0.3 | 1.6 / 2.4 |
| kill_agent | 11 | 0.1 / 0.3 | 0.3 / 1.3 |
| kill_coordinator | 13 | 0.2 / 0.2 | 0.3 / 0.5 |
| kill_etcd_member | 12 | 0.3 / 0.3 | 0.2 / 1.5 |
| kill_machine | 14 | 0.0 / 0.3 | 1.1 / 4.1 |
| kill_node | 12 | 0.0 / 0.0 | 0.4 / 1.0 |
| lose_desk | 10 | - | 11.6 / 13.6 |
| lose_machine | 9 | 5.8 / 6.0 | 25.6 / 32.0 |
| old_disk | 27 | 5.6 / 6.1 | 2.1 / 8.8 |
| power_loss | 54 | 5.7 / 6.0 | 1.8 / 4.4 |
| saturate_cpu | 7 | - | 0.3 / 0.5 |
| second_train | 7 | - | 0.2 / 0.5 |
| slow_disk | 16 | - | 0.3 / 0.6 |
| slow_machine | 8 | - | 0.3 / 0.4 |
| strangers | 11 | - | 0.3 / 0.4 |
| all | 487 | | |

A dash means that no stall came, or none could be told. Only faults that struck a healthy run are timed. After
`lose_machine`, and after a long freeze, the time is mostly the 20 s for which a machine is waited for. After
`lose_desk` it includes the 10 s for which the audit keeps the desk away.

## The long runs

All are of the `soak` job. So that a leak could show, `train` and the first machine's agent were never killed, which
leaves out blackouts, the erasing of etcd and the loss of the desk. Seed 90 is the one that failed in the first round,
though the new kinds of fault change its schedule. Seed 92 dealt only nine kinds that kill no agent or coordinator. Each
ended with Ctrl-C and twenty epochs on another grid, and every epoch had the reference's hash. The later commits came
too late for 90 minutes.

| commit | seed | minutes | faults | epochs | slowest report | breaches |
|---|---|---|---|---|---|---|
| 8766b70 | 90 | 90.6 | 378 | 7,879 | 8.3 s | none |
| 8766b70 | 91 | 90.9 | 358 | 8,399 | 8.6 s | none |
| 8766b70 | 92 | 80.6 | 381 | 8,666 | 8.7 s | none |
| d8a8b20 | 93 | 59.0 | 232 | 4,379 | 8.5 s | none |
| 1159a5d | 94 | 45.8 | 191 | 3,429 | 8.3 s | one false alarm of the check, below |

Medians of the second quarter and of the last, for seed 90; and for seed 91:

| the largest | resident, MB | descriptors | threads |
|---|---|---|---|
| node | 18.0, 18.2; 18.2, 18.1 | 13, 13; 13, 13 | 4, 4; 4, 4 |
| agent | 26.5, 26.6; 27.0, 27.0 | 42, 41; 41, 41 | 31, 31; 31, 31 |
| coordinator | 14.2, 14.1; 14.1, 14.4 | 14, 14; 14, 14 | 14, 14; 14, 14 |
| `train` | 18.9, 19.3; 18.4, 18.7 | 30, 30; 30, 30 | 14, 14; 14, 14 |
| etcd | 52.7, 52.2; 51.8, 54.3 | 34, 33; 33, 34 | 9, 9; 9, 9 |

On disk, in MB, the desk had 1.6, 3.7; 1.6, 3.9, and the fullest machine 6.5, 6.5; 5.0, 6.4, which is the run's history.
etcd had 128, 128; 128, 128. So "no growth" means within the check's allowance, and not that memory was level to the
byte.

## Real machines

A submitter, four machines and a spare, each a virtual machine with its own disk, trained GCNII 8 x 64 on 40,000 vertices
with TLS. They lost power singly and all at once, came back with empty and old disks, and were frozen and cut off, also
one way. The last two runs add a cut link, a split in halves and a firewall on the nodes' ports. In the second a clock
jumped an hour and back, which raised no stall, and in the third a machine was destroyed. The logs were checked with
`faults.txt` in place of the observer's notes, so their disks, their memory and `status` were not.

| commit | grid | staleness | faults | epochs | slowest report | breaches |
|---|---|---|---|---|---|---|
| 8766b70 | 4 x 2 | 0 | 29, of which 6 hit the idle spare | 345 | 6.0 s | none |
| d8a8b20 | 2 x 4 | 7 | 11 | 277 | 6.8 s | none |
| 1159a5d | 4 x 2 | 0 | 17 | 254 | 6.5 s | none |

Every hash is the reference's, and so was each run's last export. A rehearsal with 14 faults held too.

## Where the audit was wrong

Each change to a check was reviewed by an author of the system.

- It read the hard `RLIMIT_AS`, and called agents uncapped. The kernel enforces the soft one.
- It wanted no validation score where the reference had none, but a run also evaluates its last epoch.
- It held one fault to the next one's stall, in two ways.
- It ran `verify` 5 s after damaging a copy, and called that unrepaired. No document gave a time. Now every damaged
  file is watched on the disk for 60 s, which the documents' 30 s must meet.
- It took a spare's disk filling, when the spare was put to work, for growth.
- Turning `flock` off was meant to stand for a missing fence. The second `train` was refused all the same, so it
  showed nothing, and was dropped.
- It took a spare agent's new pipes and threads, when it was put to work, for growth. An agent is now compared under the
  same duties. This was changed before the runs above.
- It called a machine healthy that a second fault had frozen, and failed pipeline 403 for naming it. The same record
  passes the corrected check.
- It still does so if the second fault only may stall a run. In seed 94 an agent was frozen, another machine then damaged
  its frames, and the check failed the run for naming that machine's node, rightly. The check has been left as it is.
