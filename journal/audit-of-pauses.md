# The audit of the rebuilt control plane

The control plane and the links were [rebuilt](pauses.md), and their authors changed tests as they went. A model that had written none
of it reviewed those changes, and ran the audit again with new seeds, jobs and faults. [docs/promises.md](../docs/promises.md) says what is
checked, and [audit.md](audit.md) has the method and the earlier rounds.

**No fault gave a wrong hash, lost a saved epoch, saved one in a stall or broke a cap.** These things did go wrong.

| | found | how | state |
|---|---|---|---|
| 53 | A spare that is heard but hears nothing was counted on for copies. Nothing was saved and no stall was told. | simulation; 8 tries on real processes did not show it | fixed in 603b57c |
| 54 | A second victim that hears nothing was never named while another machine was unreachable. | simulation | fixed in 603b57c, but for one limit that protocol.md gives |
| 55 | A machine that was back with an empty disk, and cut off, answered `status --join` with "stopped, epoch 0" while the run was at epoch 8. | `old_disk_asked_alone`, 44 answers in one run | fixed in 26eaa68 |
| 56 | **With two machines, a cut of 0.7 to 1.6 s held commits back for 3.8 to 8.7 s more, with no stall told.** Once that made 10.1 s of silence. | job `pair`, with `--pauses --hold 0.8 2.2 --faults cut_machine` | [fixed](pauses.md#a-fetch-that-trickles) |
| 57 | **`stratum train` panicked** one epoch after a run shrank from 3 x 2 to 2 x 2: index 4 of 4 in `measured`, in `submit/replan.rs`. It seems to have taken a node of the old plan for one of the new. The machines trained on, and the log was silent for 57 s, until the command was typed again. | last round, job `small`, harsh | fixed in 48dcc9b, and tested in `submit/replan.rs`. Short audits of that build did not show it again. |
| 58 | A run that had shrunk did not grow back in the 120 s after its machine returned. It did 3 s after `train` was restarted. The wait grows with each move, and this run had made several. | last round, job `shifting` | [each machine now waits by its own record](replanning.md#taking-a-machine-back) |

## The runs

The rounds before the last were on several builds up to c444fb7: 40 runs, 678 faults and 10,897 saved epochs. Eleven
failed a check: six for 56, whose worst silence was 11.4 s, one for 55, and four for the audit's own mistakes. Three of those
are [below](#where-the-audit-was-wrong). In the fourth the audit found no machine to ask, which a check now catches. One run of
18 minutes, on ed57761, did not grow. None was longer. None of 50 flipped bits saved a wrong epoch.

The last round was on **d2ac3cd**, with new seeds and all runs at once. Each dealt faults for 8 minutes. The host's 32 cores had a load of
187 in the median, and 292 at most. No run was repeated.

| | |
|---|---|
| runs, and those that failed a check | 24 and 3 |
| faults | 661, of 60 kinds |
| saved epochs and exports, all with the reference's bits | 12,730 and 693 |
| changes of plan while training | 68 |
| timed reports of a stall | 295: 4.8 s in the median, and 8.7 s at worst |
| pauses, and the worst delay beyond a usual epoch | 205, and 2.9 s |
| flipped bits, in two more runs, and those that saved a wrong epoch | 50 and 0 |

Two of the failures are 57 and 58. The third run, with long epochs, trained steadily but changed its plan twice on the busy host, so the
audit did not get its six unbroken epochs twice in time, and dealt no fault. **Pauses in long epochs were therefore last checked on ed57761,** with 6 faults.
Finding 56 did not recur in 110 short cuts.

| run | seed | faults | epochs | slowest report, s | broken |
|---|---|---|---|---|---|
| aimed | 85267710 | 25 | 460 | 6.5 |  |
| blips | 85267714 | 110 | 1064 | - |  |
| deaf | 85267713 | 18 | 679 | 5.6 |  |
| flat | 85267717 | 21 | 561 | 5.0 |  |
| grid | 85267701 | 38 | 463 | 8.6 |  |
| int8 | 85267704 | 33 | 716 | 5.2 |  |
| links | 85267703 | 32 | 336 | 5.6 |  |
| long-pauses | 85267706 | 0 | 14 | - | carries on by itself |
| losses | 85267712 | 4 | 175 | 4.9 |  |
| pair | 85267718 | 34 | 761 | 5.3 |  |
| pauses | 85267709 | 32 | 339 | 6.6 |  |
| pipeline | 85267715 | 31 | 442 | 7.2 |  |
| replans | 85267708 | 5 | 527 | 4.9 | the plan follows the machines |
| returns | 85267707 | 18 | 238 | 5.2 |  |
| small | 85267724 | 27 | 783 | 8.6 | carries on by itself, no silent stall |
| soak | 85267723 | 36 | 723 | 7.2 |  |
| sparing | 85267705 | 21 | 508 | 6.9 |  |
| spill | 85267716 | 31 | 320 | 7.2 |  |
| splits | 85267711 | 4 | 914 | 5.2 |  |
| threads | 85267720 | 27 | 556 | 5.5 |  |
| tight | 85267719 | 32 | 583 | 5.0 |  |
| traced | 85267702 | 27 | 632 | 8.7 |  |
| triplets | 85267722 | 27 | 623 | 7.0 |  |
| twins | 85267721 | 28 | 313 | 6.6 |  |

## The review of the tests

The rule was that every check of the four promises stays as strict as at 7221172. Only the checks of going on without etcd's quorum or
data, and of never reporting slowness, could be replaced.

| tests | verdict |
|---|---|
| The audit | Sound, but for one thing. `--new-etcd` was counted as leave to go below an announced epoch, and no longer is. Two extreme kinds of slowness may now be reported, and erased etcd waits for the user, which is what was withdrawn. |
| `test_faults.py`, `test_machines.py`, `schedulers/` | As strict or stricter. |
| The links | The tests that went were of code that went: the brake, the handshake and plain links. Cuts are checked more strictly than before. A trickling link had lost its test, and is now a fault of the audit. |
| Flipped bits and disks | The audit's flips were unchanged. Two unit tests of whom a flip is blamed on had gone, and are back. |
| The simulation | **Much looser.** See below. |

The simulation had lost these checks, which are back:

- A saved epoch keeps its copies at every step, its record is synced on two machines, and it was committed first.
- After the faults, copies return to their number and old epochs go.
- No epoch is committed with wrong weights, before every node has finished it, or 10 s after a node became unreachable.
- No generation starts below a saved epoch, and `resumed` gives exactly the last one.
- A node that dies is named, and one clock runs through a chain of faults.

It had also lost cuts in one direction and power that fails in the midst of a write, and ran 500 schedules in place of 1,200. Both faults
are back, and the first found 53 and 54. It runs 1,150 schedules. Two restored checks differ from the old, and the control plane's author
agreed to both: a late commit is timed from each break and not from the first of a chain, and a hung disk holds nothing up while epochs are saved.

**Still missing from the simulation** are a restart of `train`, a change of grid, a run that finishes, a loss that is not finite, slow
disks and links, and the check that a machine's generations only rise. Real processes meet all but the last in `make test` or the audit,
but in far fewer orders. Some fifty scripted tests of the old protocol went with it, and about two dozen scenarios stand in their place.

## Where the audit was wrong

Each change was checked by the control plane's author, who had not written it.

| failed | why | now |
|---|---|---|
| A node was started again after a pause. | The run had changed its plan for speed, just afterwards. | A move by choice ends the check, unless it names the paused machine or a pace that no epoch had just before. The review added that last condition. |
| The job with long epochs did not finish. | Twenty epochs of 8 s cannot fit a wait of 120 s. | It ends with five. |
| 10.7 s belonged to no epoch. | All the epochs that were added up had been finished before the wait. | Such a spell is skipped, so at high staleness only the check of restarts covers a hung disk or etcd. |

The test that sabotages syncs once found the shards on the disks all the same. etcd now syncs on those disks, which commits the file system's
journal and whatever a busy host has written back. With writeback forced, the old test missed 1 of 8. It now keeps etcd from syncing, and missed
0 of 8. The audit also waits for six epochs after its own backup of the disks. Another reader checked both changes.

Of 20,000 schedules with new seeds (710,000 on, at ed57761), 7 broke a check of the simulation. By their traces the check is at fault in each,
and none has been changed. In 710399, 723236, 726815 and 727589 a machine lost its slot within a second of its fault, and was still
expected to be named. In 713454 and 729899 a true stall came within a second of the healing, when the check already took the run for well.
In 724707 a request was held up on its way to etcd, and was timed by its arrival.

The control plane's author later went through the seven, and found faults of the system in four of the traces.

| seeds | what was wrong | now |
|---|---|---|
| 724707 | **The system.** A commit that had timed out reached etcd 10 s into a cut. The epoch was whole, but nothing may commit in a stall. | A fencing token, which the coordinator changes after any request that fails (15709b2). |
| 710399, 723236, 726815, 727589 | The check. It waited for a node to be named that was by then at work on another machine. | Such a node is no longer missed (4868db4). |
| 713454, 729899 | The check. The 40 epochs by which it took the run for well had been saved beyond a cut, and were told in one instant. | A stall is also allowed for 10 s after a fault is dealt (4868db4). |
| 710399, 726815 | The system too, though no check saw it. A healthy spare was blamed for its predecessor's silent links, and gave way to a second spare. | A link is blamed only on the machine that it was to. |
| 727589 | The system too. The advice was to mend a disk that was sound, on a machine that only the coordinator could not hear. | It says to let the other machines reach it. |

No schedule was changed, and all 20,000 now hold, through 157,690 faults.
