# `--new-etcd` went back past a silent machine whose companions came back empty

**Found by** the testing of the last fixes to the cluster, twice in two runs.

**How it showed.** Detached, a and b are cut off in turn, and c trains on with the spares d and e. Then c is switched off, d and e come back empty, and a and b return. `status` rightly doubts.
`stratum train --new-etcd` goes on from b's epoch 1,187 with no word, though c's disk has 1,896. The epochs between are trained again, with the same bits.

**Cause.** Whether the silent machines could have saved by themselves counted only c. Machines that answer with empty disks counted as heard, though with c they were enough.
That was first laid to the coordinator alone. But `--new-etcd` vouches for the latest epoch once its own count has passed, so the coordinator's rule is never asked. Both had the flaw.

**Fix.** Both count the emptied machines with the silent ones, and so does the stall's advice. To tell them from new machines, a roster notes who has held a lease while a coordinator knew the latest epoch.
Until then an empty disk is given nothing, so a machine that joins during the stall is not noted.

**Not chosen.** Counting every empty machine would make the usual use of `--new-etcd`, with two newcomers for two lost machines, need `--gone`.
Counting those that the assignment names would miss spares that joined later.

**What is left.** A machine that joined after all who answer had left is taken for new. It would be as unknown if it stayed silent.

**Tests.** `test_a_new_etcd_waits_for_a_machine_whose_companions_are_back_with_empty_disks` in `tests/test_etcd_recovery.py`, and `a_silent_machine_is_waited_for_if_its_companions_have_come_back_empty` in `crates/protocol/src/coordinator/base.rs`.
