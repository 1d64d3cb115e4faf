# The last machine lost etcd's quorum when `train` ended (open)

**Found by** the testing of the fixes for notices, 3 times of 3. The build before them does the same.

**How it showed.** Two of three machines left with notice while `train` was attached, and `train` then got SIGTERM. Two newcomers joined, and nothing trained until `train` was typed again. Nothing was lost.
With `train` detached before the notices, the run went on after 3 s.

**Cause,** by reading. The submitter takes one leaver's vote, and the other leaver keeps its own. The last machine is then one of three.

**Not yet tried.** Shrinking etcd to the last machine, as is done with no `train`. That would widen [the loss of that machine's disk](bug-last-machine-takes-etcd.md) to attached runs.

**Test.** `the_last_machine_has_a_quorum_once_the_submitter_has_gone_too` in `crates/protocol/src/etcd_members.rs` is expected to fail.
