# The audit of the rebuilt control plane

The control plane and the links were [rebuilt](pauses.md), and their authors changed tests as they went. A checker who had written none
of it reviewed those changes, and ran the audit again with new seeds, jobs and faults. [docs/promises.md](../docs/promises.md) says what is
checked, and [audit.md](audit.md) has the method and the earlier rounds.

**No fault gave a wrong hash, lost a saved epoch, saved one in a stall or broke a cap.** These things did go wrong.

| | found | how | state |
|---|---|---|---|
| 53 | A spare that is heard but hears nothing was counted on for copies. Nothing was saved and no stall was told. | simulation; 8 tries on real processes did not show it | fixed in 603b57c |
| 54 | A second victim that hears nothing was never named while another machine was unreachable. | simulation | fixed in 603b57c, but for one limit that protocol.md gives |
| 55 | A machine that was back with an empty disk, and cut off, answered `status --join` with "stopped, epoch 0" while the run was at epoch 8. | `old_disk_asked_alone`, 44 answers in one run | fixed in 26eaa68 |
| 56 | **With two machines, a cut of 0.7 to 1.6 s held commits back for 3.8 to 8.7 s more, with no stall told.** Once that made 10.1 s of silence. | job `pair`, with `--pauses --hold 0.8 2.2 --faults cut_machine` | [fixed](pauses.md#a-fetch-that-trickles) |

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

Of 20,000 schedules with new seeds (710,000 on, at ed57761), 7 broke a check of the simulation. By their traces the check is at fault in each,
and none has been changed. In 710399, 723236, 726815 and 727589 a machine lost its slot within a second of its fault, and was still
expected to be named. In 713454 and 729899 a true stall came within a second of the healing, when the check already took the run for well.
In 724707 a request was held up on its way to etcd, and was timed by its arrival.
