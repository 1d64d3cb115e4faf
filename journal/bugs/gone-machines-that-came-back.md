# `status` went back after machines that were once named as gone had trained on

**Found by** the testing of the fixes to the cluster.

**How it showed.** `--gone a,b`, and c and d trained on detached. a and b came back, took over at the others' notice, and reached epoch 512. With a and b off and c and d back, `status` gave 383 as the latest.
[The fix for a later command's wait](gone-machine-awaited-again.md) had made it worse: a move to another launcher advised `--redo-lost-epochs`, where it used to name a and b.

**Cause.** Only an attached command or a new plan takes a name off the assignment's list, and readers missed nobody on it.

**Fix.** A return is noted when it happens, and one function says who is still gone (`crates/protocol/src/gone.rs`). A machine is back once the coordinator or a command hears it with a disk that it can read, or it has a part in an epoch.
Directives tell every agent, each files that with its assignment, and heartbeats tell commands and later coordinators.

**The first fix** inferred returns from records, in four places and by three rules: the coordinator, an agent that issues an assignment, readers, and the collection.
A record shows nothing until the machine has saved an epoch. So machines that had handed over and left before then still gave their own epoch as the latest.
That inference remains only for an assignment that 0.2.0 has left on a disk.

**Not chosen.** A new assignment without the name would start all nodes again. A list in etcd is out of reach just when it is needed, which is when no coordinator is heard.

**Cost.** Each agent writes its assignment once more for each return. Heartbeats carry the names of returned machines until a command issues the next assignment. Readers ask one question fewer.

**Tests.** `test_machines_named_as_gone_are_missed_again_once_they_have_been_back` in `tests/test_etcd_recovery.py`, and for the older assignments `test_holders_of_the_latest_epoch_are_missed_though_they_were_once_named_as_gone`.
