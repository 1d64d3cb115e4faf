# The independent audit

[docs/promises.md](../docs/promises.md) gives the verdicts. This is how they were reached: the method, every run, what
was found in the system, and what was wrong with the audit itself. All of it ran on one 32-core host that was busy
with other work, mostly at a load average of 130 to 260, so the times are not those of a quiet one.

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
the telling, the catching of flipped bits, and slow growth.

| | found | state |
|---|---|---|
| 1 | `events.jsonl` was never synced. After its machine lost power it was empty, `status` said epoch 0 with 437 saved, and the log then read `resumed` at epoch 0. | fixed |
| 2 | A dead machine was reported as a cut between it and a healthy one, whose nodes stayed listed as unreachable for the whole stall. | fixed |
| 3 | A lost etcd quorum named no machine. | fixed |
| 4 | Once a machine was gone for good, every `export` waited 60 s for it and then failed, as the epoch had been removed meanwhile. | fixed |
| 5 | Frames damaged by one machine were blamed, fifteen times running, on whichever healthy node hung up next. | fixed |
| 6 | A machine that held the coordinator and was back within seconds, wiped, was not named. Nor was a one-member etcd that lost its data. | fixed |
| 7 | One of the first 8 flipped weights was saved as a wrong epoch. So were 1 of 8 flips in the stash, and 2 of 8 in the graph. | fixed by checksums on transposed weights, matrices and edge lists |
| 8 | Flips in working rows can still be saved: 4 of 152, see [promises.md](../docs/promises.md). | open |
| 9 | Agents grow by about 1.5 kB an epoch, `train` by 0.8 and the coordinator by 0.4. Nodes do not. | open, and documented |
| 10 | `train`, each agent and the coordinator keep a thread and a socket for every machine that was ever lost. | open |
| 11 | A disk that hangs without an error stopped the saving in silence. This one was found by reading, and its fault added afterwards. | told after 20 to 22 s, which misses the 10 |
| 12 | A machine lost power for a second, and a node was then killed on another. The stall named only the node. | open: seen once, on 43eeab5 |

Fixes 1 and 4 to 7 were checked by running the failing seed again, and 2 and 3 by every later run.

## The runs

| commit | scenario | seed | minutes | faults | epochs | breaches, by finding |
|---|---|---|---|---|---|---|
| cf025fd | flat | 11 | 7 | 17 | 522 | 1, 4 |
| cf025fd | pair | 12 | 7 | 23 | 663 | 1, 2 |
| cf025fd | soak | 13 | 8 | 30 | 638 | 4 |
| 1b12e12 | small, 5 kinds | 5 | 1 | 5 | 183 | none |
| 43eeab5 | pipeline | 3 | 10 | 30 | 453 | 6 |
| 43eeab5 | small, 5 kinds | 6 | 2 | 6 | 170 | none |
| 43eeab5 | spill, 3 kinds | 7 | 2 | 6 | 123 | none |
| 43eeab5 | small, disks and power | 21 | 8 | 39 | 819 | none |
| 43eeab5 | small, freezes and cuts | 22 | 8 | 43 | 941 | none |
| 43eeab5 | pair | 23 | 8 | 29 | 700 | the audit's own, on `verify` |
| 43eeab5 | soak, the long run | 90 | 91 | 375 | 6,877 | 5, 6, 10, 12 |
| 85487c6 | pair | 23 | 9 | 29 | 653 | 5, 6 |
| 85487c6 | soak, 2 kinds | 13 | 2 | 5 | 143 | none |
| 85487c6 | flat | 11 | 9 | 32 | 569 | 5 |
| 85487c6 | pipeline, blackout and disk loss | 41 | 5 | 12 | 107 | none |
| 85487c6 | pair, blackout and disk loss | 42 | 5 | 19 | 174 | none |
| 50cf980 | pipeline | 3 | 10 | 27 | 405 | none |
| 50cf980 | flat | 11 | 9 | 32 | 541 | none |
| 50cf980 | spill | 51 | 10 | 37 | 344 | none |
| df15b9e | pair | 23 | 9 | 29 | 617 | none |
| 682a465 | small, hung disks | 61 | 2 | 4 | 64 | 11 |
| 1a401cc | grid | 101 | 8 | 30 | 468 | none |
| 1a401cc | pipeline | 102 | 8 | 31 | 333 | 11 |
| 1a401cc | spill | 103 | 9 | 25 | 359 | none |
| 1a401cc | flat | 104 | 8 | 35 | 525 | none |
| 1a401cc | pair | 105 | 8 | 34 | 551 | 11 |

Left out are runs that were cut short or only tried the harness. The first ones, on e13e4d0, found 1 to 4. Another
process filled the host's memory during six of them: they stalled for two minutes, and four used up the audit's
patience. A first start of the long run was given up after six minutes, because it lacked the fix for 4. A run on
85487c6 killed 159 nodes and nothing else in 32 minutes, so that all else lived long. It found 9, and agreed with the
reference for the 3,166 epochs that the reference had reached when it was stopped.

All the faults of the table above:

| fault | count | reported after, s: median / worst | saving again after healing, s |
|---|---|---|---|
| blackout | 21 | - | 3.0 / 7.2 |
| blackout_and_disk_loss | 36 | - | 3.2 / 6.2 |
| corrupt_copies | 34 | 0.0 / 0.1 | 0.2 / 1.6 |
| corrupt_frames | 41 | 0.6 / 1.6 | 0.9 / 16.2 |
| crawling_node | 12 | - | 1.2 / 2.0 |
| cut_link | 42 | 5.7 / 6.5 | 1.7 / 4.3 |
| cut_machine | 36 | 5.7 / 6.4 | 1.7 / 28.3 |
| cut_one_way | 42 | 6.2 / 6.7 | 1.5 / 4.4 |
| empty_disk | 28 | 5.7 / 6.0 | 3.5 / 10.5 |
| erase_etcd | 16 | 0.3 / 0.4 | 0.4 / 2.6 |
| freeze_agent | 44 | 5.8 / 6.0 | 0.2 / 15.3 |
| freeze_coordinator | 42 | 5.8 / 6.0 | 0.1 / 3.3 |
| freeze_etcd_quorum | 39 | 4.9 / 5.3 | 0.1 / 5.2 |
| freeze_machine | 45 | 5.7 / 6.0 | 0.6 / 27.4 |
| freeze_node | 40 | 6.0 / 6.1 | 0.3 / 1.2 |
| full_disk | 39 | 0.2 / 1.8 | 0.6 / 3.1 |
| hung_disk | 9 | 20.5 / 21.8 | 0.1 / 2.4 |
| kill_agent | 29 | 0.0 / 0.3 | 0.4 / 6.7 |
| kill_coordinator | 39 | 0.2 / 0.3 | 0.2 / 2.2 |
| kill_etcd_member | 35 | 0.3 / 0.3 | 0.2 / 0.9 |
| kill_machine | 37 | 0.1 / 0.3 | 0.9 / 4.4 |
| kill_node | 36 | 0.0 / 0.1 | 0.3 / 17.2 |
| lose_desk | 17 | - | 10.7 / 13.6 |
| lose_machine | 27 | 5.8 / 6.0 | 18.5 / 29.4 |
| old_disk | 32 | 5.7 / 6.0 | 1.3 / 7.3 |
| power_loss | 48 | 5.7 / 6.0 | 2.3 / 7.7 |
| saturate_cpu | 23 | - | 0.3 / 0.8 |
| second_train | 24 | - | 0.3 / 0.9 |
| slow_disk | 23 | - | 0.2 / 1.0 |
| slow_machine | 21 | - | 0.4 / 1.0 |
| strangers | 27 | - | 0.3 / 0.6 |
| all | 984 | | |

A blank means that no stall came, or none could be told. Only faults that struck a healthy run are timed. After
`lose_machine`, and after a long freeze, the time is mostly the 20 s for which a machine is waited for. After
`lose_desk` it includes the 10 s for which the audit keeps the desk away.

## The long run

It ran on 43eeab5, because 90 minutes had to start early: before the fixes for 5, 6, 7 and 11, and before passes were
fused. It has not been repeated since. In 91.2 minutes it took 375 faults and saved 6,877 epochs, each with the
reference's hash, and its 305 exports agreed. The slowest report took 6.6 s. Twelve machines were lost for good. So
that a leak could show, `train` and the first machine were never killed, which left out blackouts and the erasing of
etcd. It ended with Ctrl-C and twenty epochs on another grid.

The checker fails it on two counts. Seven stalls did not name their victim (5 and 6, three times each, and 12). And it
grew (10). Medians of the second quarter and of the last:

| the largest | resident, MB | descriptors | threads |
|---|---|---|---|
| node | 19.9, 20.6 | 12, 12 | 5, 5 |
| agent | 24.0, 29.5 | 43, 50 | 32, 39 |
| coordinator | 14.8, 16.9 | 17, 24 | 17, 23 |
| `train` | 23.2, 27.7 | 34, 40 | 17, 23 |
| etcd | 53.9, 53.1 | 35, 35 | 9, 9 |

The fullest machine's disk went from 4.7 to 6.1 MB, besides a steady 128 MB for etcd.

## Real machines

Five runs on separate virtual machines ([real-machines.md](real-machines.md)) were dealt their faults by other means.
Their logs were checked afterwards, with `faults.txt` in place of the observer's notes, so their disks, their memory
and `status` were not.

| machines | faults | epochs | breaches |
|---|---|---|---|
| 5 | 9: power lost everywhere 3 times, cuts, a freeze, a machine destroyed, the submitter killed | 400 | finding 2, once |
| 4 | 27: power lost 12 times, 7 empty disks, cuts, freezes, a machine destroyed while the submitter was dead | 400 | finding 6, once |
| 3 | 12: power lost twice, 2 empty disks, 8 cuts of one link or one way | 150 | none |
| 50, with 1,000 nodes | 3: a machine destroyed, two cuts | 3 | none |
| 50, with 1,000 nodes | 3: the coordinator's machine destroyed, two cuts | 3 | none |

Both breaches predate their fixes. The slowest report took 7.3 s. After a power loss the next epoch was saved within
6.0 s. Every hash is the reference's, except that the full-size reference stopped after two epochs, so the third of
the 1,000-node runs is unchecked.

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
