# The independent audit

[docs/promises.md](../docs/promises.md) gives the verdict. This is how it was reached: the method, what was found in the
system, the runs, and what was wrong with the audit itself. There were three rounds, each by a new checker.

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
the telling, the catching of flipped bits, and slow growth. Findings 1 to 12 are the first round's, and 13 to 18 the
second's.

| | found | state |
|---|---|---|
| 1 | `events.jsonl` was never synced, and was empty after its machine lost power. | fixed |
| 2 | A dead machine was reported as a cut between it and a healthy one. | fixed |
| 3 | A lost etcd quorum named no machine. | fixed |
| 4 | Once a machine was gone for good, every `export` waited 60 s for it and then failed. | fixed |
| 5 | Frames damaged by one machine were blamed on whichever healthy node hung up next. | fixed |
| 6 | A machine that held the coordinator and was back within seconds, wiped, was not named. | fixed |
| 7 | Of the first 8 flips each, 1 in weights, 1 in the stash and 2 in the graph were saved. | fixed |
| 8 | Flips in working rows can be saved: 4 of 152. | rarer, and **open**: 4 of 3,700 on b7440ff |
| 9 | Agents grew by about 1.5 kB an epoch, `train` by 0.8 and the coordinator by 0.4. | fixed: [growth.md](growth.md) |
| 10 | A thread and a socket were kept for every machine that was ever lost. | fixed |
| 11 | A disk that hangs without an error stopped the saving in silence. | fixed |
| 12, 14 | Of two machines struck within seconds, only one was named. | fixed |
| 13 | Two of 300 flipped weights were saved: a step's new digest vouched for a flip during the step. | fixed in 636e023 |
| 15 | A flip in rows that were being handed on was blamed on their receiver. | fixed in 302f279: 11 of 228 caught before, 0 of 1,757 now, though 4 name both ends |
| 16 | A frozen node was named only after 11.6 s, as another machine died meanwhile. | fixed in 6d4151e: [telling.md](telling.md) |
| 17 | After a blackout a stall said for a second that nobody could supply a machine's tiles. | fixed: none since, on real machines either |
| 18 | A flipped weight made a step overflow, and the learning rate was blamed. | fixed in 302f279: 0 of 1,450 |
| 19 | **After a cut of 2 to 3 s a run could be silent for up to 17 s**, in 4 of 74. The kernel's pacing held a retransmission back. | fixed in 790072b: 0 of 131. Narrowed in 94f94f5, which leaves a generation's first epoch open |
| 20 | **A disk that filled between an epoch's copy and its record stopped all saving in silence**, for as long as it was full. | fixed in 5c61c5b |
| 21 | A flip in a loss that awaited its report was told as the epoch's loss. | fixed in eca9a00 |
| 22 | Machines were said to have restarted that had not, and ones long replaced to be unreachable. | the first is fixed; for the second see 31 |
| 23 | The new rule for names blamed a node that a replaced machine dropped on its return, and took a machine's waking for a hung disk. | fixed in b6d1436 and c25b435 |
| 24 | Founding etcd afresh stalled a run 6 s after its recovery, and did not name the spare whose loss was the cause. | fixed in c50cb7e and 828c157 |
| 25 | A `train` that came back after a power loss called all machines unreachable, 1 time in 3. | fixed in de53155 |
| 26 | A machine that came back logged nodes that had moved to a spare. | fixed in de53155 |
| 27 | A cut of 3.9 s, and another 0.7 s after it, were told 10.3 s after the first. Seen once, on 6d4151e. | **open**, and among the promise's ends |
| 28 | On two machines etcd's only member was killed. The stall was told after 0.3 s, but named the coordinator's machine, which was healthy. | pair 935; fixed in f66a9a5 |
| 29 | A plan for the survivors had one node, and its disk stayed full. The run stalled and resumed 64 times in 120 s, and no spare took over. It went on when space was freed. | flat 914; fixed in f66a9a5 |
| 30 | With no fault of the network, a run stood for 3.2 s and then stalled for a link, naming nobody. It passed the checks, as it came while a recovery was awaited. | **open**: tight 916; cause unknown, perhaps the rule for links that trickle |
| 31 | After a blackout a run can go back to earlier machines, and wait 20 s for one that is long gone. In the long run at staleness 7, where three were, it twice took over 70 s and a `redo` stall, and lost no epoch. | fixed in 1cf2c15, with three smaller ones: [real-machines.md](real-machines.md) |
| 32 | In a plan for one machine, that machine was cut off and replaced. On its return two healthy ones were called unreachable. No epoch was lost or wrong. | **open**: found by the author of the fix for 29 |
| 33 | A flipped exponent among a node's working floats made a step overflow. The epoch was redone rightly, but the learning rate was blamed and no machine named. | **open**: 1 of 120 in the stash, on f66a9a5 |
| 34 | **Under TLS, frames were damaged while a generation started. After `resumed` the run was silent for 120 s**, and `status` said `training`, until a node gave up on a peer that "never called". Then it went on, with the right bits. | flat 944, on f66a9a5. A caller could not tell that its last word had been lost. d217050 gives a call a receipt, whose lack ended a generation 5 times in its author's short runs with damaged frames. **The audit has not been repeated on it.** |
| 35 | Two runs just long enough for the check of growth failed it. In flat 944 the largest etcd went from 49 to 57 MB, having varied from 44 to 60. In flat 914 the desk's disk went from 1.2 to 4.6 MB as the run ended, and was watched for three more minutes while the reference caught up. | **open**: neither looks like a leak, but that was not shown, and the check is unchanged |

## The earlier rounds

| round | commits | faults | long runs |
|---|---|---|---|
| first | cf025fd to 1a401cc | 984 in 26 runs | 91 minutes and 375 faults on 43eeab5: the right bits, but seven victims unnamed, and it grew |
| second | 8766b70 to 82afaa1 | about 1,500 in short runs, and 57 on real machines | 90.6 and 90.9 minutes, with 378 and 358 faults, on 8766b70: all held. The engine changed afterwards |

## The third round

It began by holding the second round's records to stricter checks, which showed findings 19 and 22. It added flips in
spill files, the naming of a flipped machine and of second victims, the truth of a stall's cause, TensorBoard's file, and
`--harsh`: pairs of faults that both last, rotten files, and faults that are never healed. Some 2,500 faults and 4,500
flips on the builds before the last found 20 to 27.

The runs on **b7440ff** all began after it was made, and none was repeated. Seed, faults and epochs, in 12 to 14 minutes
each. Seed 422 is the one of finding 16.

| scenario | usual | usual | harsh |
|---|---|---|---|
| grid | 931: 45, 1,369 | 921: 44, 863 | 911: 45, 1,221 |
| pipeline | 932: 45, 618 | 922: 42, 635 | 912: 44, 461 |
| spill | 933: 50, 642 | 923: 45, 627 | 913: 45, 591 |
| flat | 934: 51, 882 | 924: 51, 1,005 | 914: 37, 1,800; **finding 29** |
| pair | 935: 43, 1,111; **finding 28** | 925: 47, 1,021 | 915: 45, 892 |
| tight | 936: 52, 832 | 926: 41, 827 | 916: 41, 767; finding 30 |
| threads | 937: 49, 1,067 | 927: 44, 882 | 917: 45, 868 |
| tight | 422: 54, 1,063 | | |

The faults of all runs on it:

| fault | count | reported after, s: median / worst | saving again after healing, s |
|---|---|---|---|
| blackout | 29 | - | 3.4 / 81.3 |
| blackout_and_disk_loss | 30 | - | 5.5 / 75.3 |
| corrupt_copies | 55 | 0.0 / 0.1 | 0.3 / 2.5 |
| corrupt_files | 2 | 0.2 / 0.3 | 3.2 / 3.2 |
| corrupt_frames | 89 | 0.5 / 2.5 | 1.3 / 13.7 |
| crawling_node | 55 | - | 1.4 / 2.6 |
| cut_link | 73 | 5.7 / 6.0 | 1.4 / 3.7 |
| cut_link_for_good | 4 | 5.7 / 5.7 | 0.4 / 0.7 |
| cut_machine | 80 | 5.8 / 7.7 | 1.5 / 5.1 |
| cut_machine_for_good | 4 | 5.8 / 5.9 | 0.1 / 0.4 |
| cut_one_way | 69 | 6.1 / 6.6 | 1.4 / 29.5 |
| empty_disk | 54 | 5.6 / 6.0 | 5.2 / 7.1 |
| erase_etcd | 29 | 0.4 / 0.4 | 0.3 / 2.9 |
| firewall_at_start | 83 | 0.0 / 0.1 | 1.3 / 3.4 |
| firewall_nodes | 82 | 4.2 / 6.3 | 1.1 / 7.4 |
| freeze_agent | 92 | 5.8 / 6.0 | 0.2 / 24.7 |
| freeze_coordinator | 82 | 5.7 / 6.0 | 0.2 / 21.7 |
| freeze_etcd_quorum | 83 | 4.8 / 5.3 | 0.4 / 22.5 |
| freeze_machine | 78 | 5.7 / 6.0 | 1.0 / 18.6 |
| freeze_node | 83 | 5.9 / 6.1 | 0.3 / 12.3 |
| full_disk | 74 | 0.2 / 11.1 | 0.5 / 2.8 |
| full_disk_for_good | 3 | 2.6 / 19.9 | 0.3 / 0.7 |
| hung_disk | 55 | 8.1 / 8.6 | 0.4 / 4.5 |
| hung_disk_at_start | 56 | 0.0 / 0.4 | 0.8 / 4.0 |
| hung_disk_for_good | 4 | 8.0 / 8.2 | 0.3 / 0.5 |
| kill_agent | 90 | 0.0 / 0.3 | 0.2 / 18.3 |
| kill_coordinator | 69 | 0.2 / 0.3 | 0.3 / 23.8 |
| kill_etcd_member | 72 | 0.3 / 0.3 | 0.3 / 2.2 |
| kill_machine | 81 | 0.0 / 0.4 | 0.9 / 4.2 |
| kill_node | 76 | 0.0 / 0.1 | 0.3 / 3.8 |
| lose_desk | 31 | - | 11.7 / 14.4 |
| lose_machine | 55 | 5.7 / 6.1 | 21.8 / 33.9 |
| old_disk | 57 | 5.5 / 6.0 | 1.6 / 9.8 |
| power_loss | 78 | 5.6 / 6.0 | 2.4 / 7.3 |
| saturate_cpu | 58 | - | 0.3 / 1.0 |
| second_train | 55 | - | 0.2 / 0.5 |
| slow_disk | 57 | - | 0.3 / 0.9 |
| slow_machine | 54 | - | 0.4 / 1.0 |
| strangers | 57 | - | 0.2 / 0.7 |
| all | 2238 | | |

A dash means that no stall came, or none could be told. Only faults that struck a healthy run are timed. After
`lose_machine`, and after a long freeze, the time is mostly the 20 s for which a machine is waited for. After
`lose_desk` it includes the 10 s for which the audit keeps the desk away. A full disk's times above 10 s are not late
reports: epochs went on being saved until 3.2 s or less before the stall.

The flips were dealt to all seven jobs. Of those in the stash and in sums, 1,000 each were on `pair` with the allocations
noted, in the hope of naming an escape's buffer. The one escape there hit a pointer on the heap, and none of over 1,600
flips in the matrices' pool got through. The other three were gradients at staleness 7, and one of them lay in a mapping
that seems to hold only matrices.

**f66a9a5** had 12 to 17 minutes of faults a run, and 120 flips each in weights, stash and sums, of which 111, 73 and 44 were caught
and the rest harmless. Seeds 935 and 914 are those of findings 28 and 29. A seed does not fix where the coordinator sits or
when a disk fills, so the regression tests say more for those fixes than these two runs do.

| scenario | seed | faults | epochs | slowest report | breaches |
|---|---|---|---|---|---|
| flat, harsh | 914 | 42 | 2,349 | 8.4 s | no growth |
| flat | 944 | 52 | 1,189 | 5.9 s | no silent stall; no growth |
| grid | 941 | 63 | 990 | 6.0 s | none |
| pair | 935 | 45 | 1,075 | 8.0 s | none |
| pair | 945 | 53 | 1,153 | 6.1 s | none |
| pipeline | 942 | 55 | 747 | 8.3 s | none |
| pipeline, harsh | 952 | 40 | 523 | 8.0 s | none |
| soak | 97 | 65 | 1,938 | 8.7 s | none |
| spill | 943 | 53 | 638 | 8.2 s | none |
| threads | 947 | 55 | 1,254 | 6.0 s | none |
| tight | 946 | 56 | 912 | 8.1 s | none |

## The long runs

All are of b7440ff. In the `soak` job `train` and the first machine's agent are never killed, so that a leak can show.
That leaves out blackouts, the erasing of etcd and the loss of the desk, which `pipeline`, at staleness 7, has.
Seed 90 failed in the first round, and seed 94 met a false alarm of the checker in the second.

| job | seed | minutes | faults | epochs | slowest report | breaches |
|---|---|---|---|---|---|---|
| soak | 90 | 91.9 | 383 | 7,897 | 8.6 s | none |
| soak | 95 | 91.6 | 357 | 8,258 | 8.4 s | none |
| pipeline | 96 | 92.2 | 301 | 4,553 | 8.1 s | none |
| soak | 94 | 46.7 | 192 | 3,457 | 8.3 s | none |

Medians of the second quarter and of the last, for seed 90; and for seed 95:

| the largest | resident, MB | descriptors | threads |
|---|---|---|---|
| node | 19.2, 19.2; 19.1, 18.8 | 13, 13; 13, 13 | 4, 4; 4, 4 |
| agent | 27.7, 27.9; 27.0, 27.8 | 41, 41; 41, 41 | 31, 30; 31, 30 |
| coordinator | 15.2, 15.2; 15.6, 15.1 | 14, 14; 14, 14 | 14, 14; 14, 14 |
| `train` | 20.6, 21.1; 20.4, 20.7 | 30, 30; 30, 30 | 14, 14; 14, 14 |
| etcd | 52.2, 54.3; 52.4, 54.3 | 34, 34; 33, 33 | 9, 9; 9, 9 |

On disk, in MB, the desk had 1.6, 3.7; 1.7, 3.8, and the fullest machine 4.9, 6.1; 4.9, 6.3, which is the run's history.
So "no growth" means within the check's allowance, and not that memory was level to the byte.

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
