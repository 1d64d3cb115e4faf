# After a blackout, a member of etcd may vote from an old disk

**Decision.** It stays so. Such a vote can take etcd back in time, and no saved epoch or answer rests on etcd alone.

| rule after a blackout | one machine never returns | one disk is old |
|---|---|---|
| no member votes until it has caught up | never a quorum to catch up with, even if all return | |
| members start once all their hosts are back | stalls until `--new-etcd` | an old member may still elect one that lags |
| **members start once most of their hosts are back** | **goes on** | **etcd may forget its last writes** |

**The problem.** A machine with an old disk is to catch up before it votes. While etcd has a quorum it does, as a learner. After a blackout there is none, and no host can know that its disk is old.

**What the vote can do.** Say a and c have committed what b's member had yet to get, and a comes back from an image. If a and b are up first, they elect one of themselves, and etcd is as it was earlier.

**Why that loses no epoch.** It is the same as a site's etcd that comes back from a backup, which the protocol is built for and the simulation deals as `OldEtcd`.

- No agent has lived through the last save, so the coordinator believes neither etcd nor any number of disks. It waits for every machine, or for the run's log (`read_enough_disks` in `coordinator/base.rs`).
- Until then it neither starts nodes nor removes copies, and commands say "at least".
- Its generation is higher than any that an agent remembers.
- When c returns there is a quorum, so its member is removed and joins again with an empty folder.

**What is left** is the known issue of old backups. A machine that the old etcd has as departed is not waited for. If it has been back since, and it and the old disk were all that knew of later epochs, those are trained again.
That looks exactly like a blackout at the time of the image, so no rule for votes can tell them apart.

**Test.** `test_an_old_member_and_one_that_lags_take_no_run_back` in `tests/test_old_members.py` plays the case above on the real programs, and passed with no change to them.
