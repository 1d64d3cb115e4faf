# The independent audit

[docs/promises.md](../docs/promises.md) gives the verdict. This is how it was reached: the method, what was found in the
system, the runs, and what was wrong with the audit itself. There were four rounds, each by a new checker.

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

Each flip used to have a run of its own. Now a run takes up to ten, one after another, and a wrong epoch is laid to
the latest. To find unguarded buffers, a preloaded library that was not kept noted where each allocation was made, and
flips were spread evenly over those places. That got 4 of 1,061 through on the third round's early builds, where choosing
by content got none of 2,799. One was a loss, and three were in a thread's scratch or trays. On de53155, 1 of about 600
chosen by content got through.

## What was found

No process, network or disk fault ever produced a wrong hash, a lost epoch or an epoch inside a stall. What broke was
the telling, the catching of flipped bits, and slow growth. Findings 1 to 12 are the first round's, 13 to 18 the
second's, and 19 to 35 the third's. The fourth's are [below](#what-rehearsals-found).

| | found | state |
|---|---|---|
| 1 | `events.jsonl` was never synced, and was empty after its machine lost power. | fixed |
| 2 | A dead machine was reported as a cut between it and a healthy one. | fixed |
| 3 | A lost etcd quorum named no machine. | fixed |
| 4 | Once a machine was gone for good, every `export` waited 60 s for it and then failed. | fixed |
| 5 | Frames damaged by one machine were blamed on whichever healthy node hung up next. | fixed |
| 6 | A machine that held the coordinator and was back within seconds, wiped, was not named. | fixed |
| 7 | Of the first 8 flips each, 1 in weights, 1 in the stash and 2 in the graph were saved. | fixed |
| 8 | Flips in working rows can be saved: 4 of 152. | rarer, and **open**: 4 of 3,700 on b7440ff, 1 of 1,940 on c947cb6, and 1 of 100 on db9541f |
| 9 | Agents grew by about 1.5 kB an epoch, `train` by 0.8 and the coordinator by 0.4. | fixed: [growth.md](growth.md) |
| 10 | A thread and a socket were kept for every machine that was ever lost. | fixed |
| 11 | A disk that hangs without an error stopped the saving in silence. | fixed |
| 12, 14 | Of two machines struck within seconds, only one was named. | fixed |
| 13 | Two of 300 flipped weights were saved: a step's new digest vouched for a flip during the step. | fixed in 636e023 |
| 15 | A flip in rows that were being handed on was blamed on their receiver. | fixed in 302f279: 11 of 228 caught before, 0 of 1,757 now, though 4 name both ends |
| 16 | A frozen node was named only after 11.6 s, as another machine died meanwhile. | fixed in 6d4151e: [telling.md](telling.md) |
| 17 | After a blackout a stall said for a second that nobody could supply a machine's tiles. | fixed: none since, on real machines either |
| 18 | A flipped weight made a step overflow, and the learning rate was blamed. | fixed in 302f279: 0 of 1,450 |
| 19 | **After a cut of 2 to 3 s a run could be silent for up to 17 s**, in 4 of 74. The kernel's pacing held a retransmission back. | fixed in 790072b: 0 of 131. Narrowed in 94f94f5, which left a generation's first epoch open; e4cf46d closes that on Linux 6.15 and later |
| 20 | **A disk that filled between an epoch's copy and its record stopped all saving in silence**, for as long as it was full. | fixed in 5c61c5b |
| 21 | A flip in a loss that awaited its report was told as the epoch's loss. | fixed in eca9a00 |
| 22 | Machines were said to have restarted that had not, and ones long replaced to be unreachable. | the first is fixed; for the second see 31 |
| 23 | The new rule for names blamed a node that a replaced machine dropped on its return, and took a machine's waking for a hung disk. | fixed in b6d1436 and c25b435 |
| 24 | Founding etcd afresh stalled a run 6 s after its recovery, and did not name the spare whose loss was the cause. | fixed in c50cb7e and 828c157 |
| 25 | A `train` that came back after a power loss called all machines unreachable, 1 time in 3. | fixed in de53155 |
| 26 | A machine that came back logged nodes that had moved to a spare. | fixed in de53155 |
| 27 | A cut of 3.9 s, and another 0.7 s after it, were told 10.3 s after the first. Seen once, on 6d4151e. | narrowed in the fourth round, and still among the promise's ends |
| 28 | On two machines etcd's only member was killed. The stall was told after 0.3 s, but named the coordinator's machine, which was healthy. | pair 935; fixed in f66a9a5 |
| 29 | A plan for the survivors had one node, and its disk stayed full. The run stalled and resumed 64 times in 120 s, and no spare took over. It went on when space was freed. | flat 914; fixed in f66a9a5 |
| 30 | With no fault of the network, a run stood for 3.2 s and then stalled for a link, naming nobody. It passed the checks, as it came while a recovery was awaited. | **open**: tight 916; it came 3.7 s after a full disk was freed, like 42 |
| 31 | After a blackout a run can go back to earlier machines, and wait 20 s for one that is long gone. In the long run at staleness 7, where three were, it twice took over 70 s and a `redo` stall, and lost no epoch. | fixed in 1cf2c15, with three smaller ones: [real-machines.md](real-machines.md) |
| 32 | In a plan for one machine, that machine was cut off and replaced. On its return two healthy ones were called unreachable. No epoch was lost or wrong. | see 37 and 38 |
| 33 | A flipped exponent among a node's working floats made a step overflow. The epoch was redone rightly, but the learning rate was blamed and no machine named. | **open**: 1 of 120 in the stash on f66a9a5, and 1 of 970 on c947cb6 |
| 34 | **Under TLS, frames were damaged while a generation started. After `resumed` the run was silent for 120 s**, and `status` said `training`, until a node gave up on a peer that "never called". Then it went on, with the right bits. | flat 944, on f66a9a5. A caller could not tell that its last word had been lost. d217050 gives a call a receipt, whose lack ended a generation 5 times in its author's short runs with damaged frames. On c947cb6, no silence in 59 faults aimed at it. |
| 35 | Two runs just long enough for the check of growth failed it. In flat 944 the largest etcd went from 49 to 57 MB, having varied from 44 to 60. In flat 914 the desk's disk went from 1.2 to 4.6 MB as the run ended, and was watched for three more minutes while the reference caught up. | no leak: the check was wrong, see [Growth](#growth) |

## The earlier rounds

| round | commits | faults | long runs |
|---|---|---|---|
| first | cf025fd to 1a401cc | 984 in 26 runs | 91 minutes and 375 faults on 43eeab5: the right bits, but seven victims unnamed, and it grew |
| second | 8766b70 to 82afaa1 | about 1,500 in short runs, and 57 on real machines | 90.6 and 90.9 minutes, with 378 and 358 faults, on 8766b70: all held. The engine changed afterwards |
| third | b7440ff | 2,238 in 26 runs, of which two failed (28, 29); 5,500 flips; 71 on real machines | three of 91 minutes, with 383, 357 and 301 faults: all held |
| | f66a9a5 | 579 in 11 runs, of which two failed (34, 35); 360 flips; 71 on real machines | none |

The third round added flips in spill files, the naming of a flipped machine and of second victims, the truth of a stall's cause,
TensorBoard's file, and `--harsh`: pairs of faults that both last, rotten files, and faults that are never healed. This file at 5b6302d
has each of its runs.

## The fourth round

### What rehearsals found

Some 1,700 faults in 55 short runs, on d217050 and on the builds that followed it, came before the audit. The lesson of the
third round was that rare kinds had been dealt too seldom to count: a lasting cut of a link, four times. So each rare kind got
runs of its own, and four were added that are dealt only by name: damaged calls and short cuts at a generation's start, a split
into halves, and every disk slow at once. The records were also searched for what the checker excuses: a healthy machine's name,
and a stall that comes late in a recovery.

| | found | state |
|---|---|---|
| 36 | **After a lasting cut between the first two machines, each founded etcd afresh by turns, twice a second, and no spare took over until the cut healed.** It was there on d217050. | fixed in 36e7767; 0 of 42 in the audit |
| 37 | When a cut healed, the returning machine's word that a healthy one was unreachable was told. This is what 32 was. | fixed in 543ee96, but **open** for `needs_machine`: twice in the audit, on two machines, after a one-way cut of about 30 s |
| 38 | A machine that returned after a spare had taken over founded etcd afresh, which stalled the run. | fixed in b1b0ac0 |
| 39 | When halves that each had an etcd met again, a stall of 0.3 s followed. | rarer since 47dc3f7 and 5dd582e, and **open**: once in a rehearsal on 5093cc4, and in none of the audit's 47 splits of that job |
| 40 | A new rule for lapses that overlap took slow disks for a fault. | fixed in 60d4110 |
| 41 | When every disk blocks all writes for 3 to 5 s at a time, etcd's lease runs out. The run stalls, mostly naming nobody, and resumes. | **open**: grid 1036 fails for it. The fault still demands that no stall come |
| 42 | Some 3 s after a full disk is freed, a run can stall for 0.2 s for a link, naming nobody: that machine asked for a shard that was gone. Finding 30 came at the same moment. | **open**: tight 1116 failed for it, as `status` did not show so short a stall within the fault's 10 s |
| 43 | One healthy agent vanished and was restarted, on 547e7ac. | unexplained. Tests that signalled stale process ids ran on the same host just then, and no longer do. Not seen again |
| 44 | **On real machines, after a blackout with one disk wiped, a run stayed stalled for good.** `train` took the wiped machine's empty lineup for the run's. The audit on one host has never met it. | found on c947cb6, and as old as 1cf2c15; fixed in db9541f: [recovery.md](recovery.md#an-order-for-no-machines) |
| 45 | On real machines, links capped at 25 Mbit/s stall runs. | **open**: [crowded-links.md](crowded-links.md) |
| 46 | On real machines, on db9541f, `train` went from 14 threads to 20 in all four jobs, and one job went back to a destroyed machine after a blackout. | **open**: [real-machines.md](real-machines.md) |

### The runs

The code was frozen at 02765c5, and again at **c947cb6** for two fixes of late words that the simulation found. On 02765c5,
22 runs held every promise. They were the earlier failing seeds, every job under `--harsh`, four aimed runs, one of 70 minutes, and three of
92 minutes with 373, 354 and 317 faults. Of 1,573 flips, none saved a wrong epoch.

All runs on c947cb6 began after it was made, and none was repeated. They include the seeds of findings 16, 28 to 30, 34 and 36.
A seed does not fix where the coordinator sits or when a fault lands, so the regression tests say more for those fixes.

| job | seed | faults dealt | minutes | faults | epochs | slowest report, s | breaches |
|---|---|---|---|---|---|---|---|
| pipeline | 96 | usual | 92 | 317 | 4,698 | 8.7 | none |
| soak | 90 | usual | 92 | 380 | 7,567 | 8.6 | none |
| soak | 95 | usual | 92 | 355 | 7,790 | 8.4 | none |
| flat | 914 | harsh | 13 | 41 | 1,822 | 8.2 | none |
| flat | 944 | usual | 15 | 57 | 1,128 | 6.0 | none |
| flat | 1012 | lasting ones, cuts, blackouts | 11 | 20 | 1,195 | 8.4 | none |
| flat | 1022 | `split_in_two` | 9 | 34 | 277 | 6.0 | none |
| flat | 1101 | at a start | 11 | 45 | 777 | 0.6 | none |
| flat | 1114 | harsh | 13 | 39 | 2,036 | 8.4 | none |
| flat | 1124 | usual | 13 | 52 | 848 | 8.3 | none |
| grid | 1036 | `slow_disks` | 7 | 23 | 231 | - | **finding 41** |
| grid | 1111 | harsh | 13 | 50 | 870 | 6.1 | none |
| grid | 1121 | usual | 13 | 62 | 1,074 | 8.6 | none |
| grid | 1132 | at a start | 11 | 35 | 791 | 0.4 | none |
| pair | 935 | usual | 13 | 43 | 1,038 | 8.5 | none |
| pair | 1115 | harsh | 13 | 48 | 734 | 8.5 | none |
| pair | 1125 | usual | 13 | 54 | 1,011 | 6.4 | none |
| pipeline | 952 | harsh | 13 | 38 | 494 | 8.1 | none |
| pipeline | 1052 | `corrupt_files` | 11 | 37 | 320 | 0.4 | none |
| pipeline | 1112 | harsh | 13 | 44 | 564 | 8.7 | none |
| pipeline | 1122 | usual | 13 | 44 | 605 | 8.2 | none |
| pipeline | 1131 | at a start | 11 | 39 | 480 | 0.5 | none |
| spill | 1113 | harsh | 13 | 50 | 432 | 6.4 | none |
| spill | 1123 | usual | 13 | 50 | 594 | 6.0 | none |
| threads | 1051 | `cut_link_for_good` | 13 | 17 | 674 | 5.9 | none |
| threads | 1053 | lasting ones | 13 | 20 | 802 | 8.4 | none |
| threads | 1117 | harsh | 13 | 48 | 800 | 8.3 | none |
| threads | 1127 | usual | 13 | 40 | 709 | 7.9 | none |
| tight | 422 | usual | 13 | 53 | 1,024 | 6.1 | none |
| tight | 916 | harsh | 12 | 43 | 749 | 8.1 | none |
| tight | 1033 | harsh | 13 | 39 | 732 | 8.5 | none |
| tight | 1050 | `cut_link_for_good` | 12 | 17 | 522 | 6.0 | none |
| tight | 1116 | harsh | 13 | 58 | 537 | 8.1 | **finding 42** |
| tight | 1126 | usual | 13 | 43 | 801 | 6.1 | none |
| twins | 1021 | `split_in_two` | 10 | 47 | 609 | 6.3 | none |
| twins | 1133 | usual | 12 | 50 | 1,306 | 7.9 | none |
| twins | 1134 | harsh | 12 | 46 | 850 | 8.0 | none |

| fault | count | reported after, s: median / worst | saving again after healing, s |
|---|---|---|---|
| blackout | 35 | - | 2.5 / 10.5 |
| blackout_and_disk_loss | 30 | - | 4.4 / 10.3 |
| corrupt_copies | 48 | 0.0 / 0.1 | 0.3 / 2.4 |
| corrupt_files | 47 | 0.1 / 0.4 | 2.2 / 7.9 |
| corrupt_frames | 77 | 0.5 / 3.2 | 1.3 / 16.4 |
| corrupt_frames_at_start | 59 | 0.4 / 0.6 | 1.4 / 3.5 |
| crawling_node | 50 | - | 1.1 / 2.2 |
| cut_link | 68 | 5.7 / 6.0 | 1.5 / 4.3 |
| cut_link_at_start | 60 | 0.0 / 0.1 | 0.2 / 0.9 |
| cut_link_for_good | 42 | 5.7 / 6.0 | 0.2 / 2.1 |
| cut_machine | 78 | 5.8 / 6.1 | 1.6 / 4.0 |
| cut_machine_for_good | 20 | 5.7 / 6.0 | 0.2 / 0.5 |
| cut_one_way | 76 | 6.1 / 6.6 | 1.5 / 3.7 |
| empty_disk | 56 | 5.6 / 6.0 | 3.7 / 7.3 |
| erase_etcd | 33 | 0.3 / 0.5 | 0.3 / 1.5 |
| firewall_at_start | 82 | 0.0 / 0.1 | 1.1 / 5.5 |
| firewall_nodes | 90 | 4.2 / 6.3 | 1.4 / 22.6 |
| freeze_agent | 83 | 5.7 / 6.1 | 0.2 / 24.7 |
| freeze_coordinator | 76 | 5.8 / 6.0 | 0.2 / 18.6 |
| freeze_etcd_quorum | 81 | 4.8 / 5.1 | 0.4 / 3.6 |
| freeze_machine | 76 | 5.7 / 6.0 | 0.6 / 20.4 |
| freeze_node | 77 | 6.0 / 6.1 | 0.3 / 3.5 |
| full_disk | 71 | 0.1 / 2.0 | 0.6 / 2.5 |
| full_disk_for_good | 18 | 0.1 / 0.3 | 0.2 / 0.6 |
| hung_disk | 51 | 8.2 / 8.7 | 0.5 / 2.7 |
| hung_disk_at_start | 52 | 0.1 / 0.4 | 0.8 / 7.5 |
| hung_disk_for_good | 16 | 8.1 / 8.7 | 0.2 / 0.5 |
| kill_agent | 82 | 0.0 / 0.3 | 0.3 / 3.4 |
| kill_coordinator | 64 | 0.2 / 0.4 | 0.3 / 2.4 |
| kill_etcd_member | 69 | 0.3 / 0.4 | 0.3 / 3.8 |
| kill_machine | 72 | 0.0 / 0.3 | 1.1 / 4.3 |
| kill_node | 87 | 0.0 / 0.1 | 0.3 / 2.1 |
| lose_desk | 31 | - | 11.9 / 14.6 |
| lose_machine | 49 | 5.8 / 6.0 | 19.3 / 34.1 |
| old_disk | 52 | 5.7 / 6.1 | 2.4 / 9.8 |
| power_loss | 64 | 5.7 / 6.1 | 1.8 / 7.1 |
| saturate_cpu | 47 | - | 0.3 / 1.0 |
| second_train | 51 | - | 0.3 / 1.0 |
| slow_disk | 53 | - | 0.3 / 0.8 |
| slow_disks | 23 | - | 5.6 / 9.1 |
| slow_machine | 50 | - | 0.3 / 0.8 |
| split_in_two | 81 | 5.7 / 6.3 | 1.5 / 4.2 |
| strangers | 51 | - | 0.2 / 0.6 |
| all | 2478 | | |

A dash means that no stall came, or none could be told. Only faults that struck a healthy run, and may stall it, are timed. After
`lose_machine`, and after a long freeze, the time is mostly the 20 s for which a machine is waited for. After
`lose_desk` it includes the 10 s for which the audit keeps the desk away.

The flips were dealt to seven jobs. Three batches had to be started again before their first flip, since the reference was too slow
on the busy host. The flip that saved a wrong epoch hit bit 11 of what looks like a gradient, at staleness 7. Finding 33 came
again, once.

**db9541f** had the runs below, and 50 flips each in weights, moments, stash and sums. One in the sums saved a wrong epoch: bit 27
of what again looks like a gradient. The audit did not meet finding 44 on one host before its fix either, so these show only that the fix
breaks nothing.

| job | seed | faults dealt | minutes | faults | epochs | slowest report, s | breaches |
|---|---|---|---|---|---|---|---|
| flat | 1202 | blackouts, lost machines | 13 | 26 | 753 | 6.0 | none |
| flat | 1214 | harsh | 13 | 38 | 1,315 | 6.0 | none |
| flat | 1224 | usual | 13 | 56 | 987 | 8.6 | none |
| grid | 1211 | harsh | 13 | 49 | 1,680 | 8.4 | none |
| grid | 1221 | usual | 13 | 53 | 1,102 | 8.4 | none |
| pair | 1204 | `blackout_and_disk_loss` | 12 | 48 | 409 | - | none |
| pair | 1215 | harsh | 13 | 50 | 943 | 6.1 | none |
| pair | 1225 | usual | 13 | 57 | 1,098 | 6.1 | none |
| pipeline | 1201 | `blackout_and_disk_loss` | 13 | 42 | 323 | - | none |
| pipeline | 1212 | harsh | 13 | 48 | 519 | 7.8 | none |
| pipeline | 1222 | usual | 13 | 44 | 605 | 8.4 | none |
| soak | 97 | usual | 25 | 94 | 2,434 | 8.2 | none |
| spill | 1213 | harsh | 13 | 39 | 451 | 8.6 | none |
| spill | 1223 | usual | 13 | 43 | 641 | 8.0 | none |
| threads | 1205 | blackouts, lost machines | 13 | 26 | 884 | 5.9 | none |
| threads | 1217 | harsh | 13 | 47 | 842 | 7.9 | none |
| threads | 1227 | usual | 13 | 53 | 940 | 6.0 | none |
| tight | 1216 | harsh | 12 | 47 | 695 | 8.2 | none |
| tight | 1226 | usual | 13 | 49 | 900 | 7.7 | none |
| twins | 1203 | blackouts, lost machines | 13 | 28 | 807 | 5.9 | none |

### Growth

In the `soak` job `train` and the first machine's agent are never killed, so that a leak can show. That leaves out blackouts, the
erasing of etcd and the loss of the desk, which `pipeline`, at staleness 7, has.

Medians of the second quarter and of the last on c947cb6, for seed 90; and for seed 95:

| the largest | resident, MB | descriptors | threads |
|---|---|---|---|
| node | 19.5, 19.6; 19.7, 19.5 | 13, 13; 13, 13 | 4, 4; 4, 4 |
| agent | 29.3, 29.7; 27.4, 28.3 | 40, 41; 41, 40 | 29, 31; 31, 30 |
| coordinator | 15.4, 15.5; 15.9, 15.7 | 14, 14; 14, 14 | 14, 14; 14, 14 |
| `train` | 20.4, 20.8; 20.7, 21.3 | 30, 30; 30, 30 | 14, 14; 14, 14 |
| etcd | 54.5, 54.1; 52.7, 54.5 | 34, 34; 33, 34 | 9, 9; 9, 9 |

On disk, in MB, the desk had 1.5, 3.6; 1.6, 3.6, and the fullest machine 5.2, 6.1; 5.0, 7.1, which is mostly the run's history.
So "no growth" means within the check's allowance, and not that memory was level to the byte.

Finding 35 was the check's fault, twice.

- **etcd.** Over 1,484 members in the third round's records, the median was 41 MB in a member's first 30 s, 49 in its second minute,
  and 57 from the sixth. Faults keep replacing members, so "the largest" measured the age of the oldest. Compared by age, the run
  that failed had shrunk: 44 to 41 MB, 48 to 44, 51 to 47, 60 to 56, 61 to 58. With leaks added to three long records, the least that is caught
  was 0.15, 0.25 and 0.15 MB a minute, and is now 0.10, 0.25 and 0.15. No member had lived 20 minutes, so a run on 02765c5 spared them
  for 70 minutes and 324 faults. They gained 1.0 to 1.4 MB between its second quarter and its last.
- **The desk.** Ctrl-C fetches the kept epochs into `RUN/kept/`, 3 MB once, and the observer looked on for three minutes after the
  run's end, which made up most of the "last quarter". While the run lasted the disk went from 0.6 to 1.2 MB, its history.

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
- It took a member of etcd that fills out, and the epochs that Ctrl-C fetches, for growth: see [Growth](#growth).
