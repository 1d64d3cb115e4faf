# `--new-etcd` goes back past a silent machine whose companions came back empty (open)

**Found by** the testing of the last fixes to the cluster, twice in two runs. The build before them does the same.

**How it shows.** Detached, a and b are cut off in turn, and c trains on with the spares d and e. Then c is switched off, d and e come back empty, and a and b return. `status` rightly doubts.
`stratum train --new-etcd` goes on from b's epoch 1,187 with no word, though c's disk has 1,896. The epochs between are trained again, with the same bits.

**Cause,** from reading. Whether the silent machines could have saved by themselves counts only c. Machines that answer with empty disks count as heard, though with c they were enough.

**Why it stays.** No fix was tried. Counting them would also count new machines, which look the same, so a run that replaces a lost one with several newcomers would need `--gone`.

**Test.** `a_silent_machine_is_waited_for_if_its_companions_have_come_back_empty` in `crates/protocol/src/coordinator/base.rs` is expected to fail.
