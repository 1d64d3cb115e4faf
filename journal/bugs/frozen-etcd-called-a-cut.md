# A frozen etcd was first called a cut in the network

**Found by** the audit under Slurm, at seed 95003.

**How it showed.** With most of etcd frozen, the first stall said that etcd could not be reached from one machine, with the cause `network`. The right one followed 0.1 s later.

**Cause.** A fix for crowded links excuses etcd's silence on a machine whose nodes exchange data. Nodes run a few epochs ahead, so the machine that came to rest first seemed alone in missing etcd.

**Fix.** An excused silence still raises no stall, but it counts when the blame is laid.

**Test.** `an_etcd_that_all_miss_is_no_cut_from_the_machine_that_rests_first` in `crates/protocol/tests/starts.rs`.
