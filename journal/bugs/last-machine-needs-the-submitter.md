# The last machine lost etcd's quorum when `train` ended

**It stays open** for a `train` that is killed, or loses its host.

**Found by** the testing of the fixes for notices, 3 times of 3. The build before them does the same.

**How it showed.** Two of three machines left with notice while `train` was attached, and `train` then got SIGTERM. Two newcomers joined, and nothing trained until `train` was typed again. Nothing was lost.
With `train` detached before the notices, the run went on after 3 s.

**Cause.** The submitter takes one leaver's vote, and the other leaver keeps its own. The last machine is then one of three.

**Fix.** On SIGTERM or SIGHUP, a `train` that the quorum needs after notices leaves as a machine with notice does. etcd shrinks to those that stay, and the command waits for that.

**Why the rest stays.** Two of three members are then gone without a word. The only cure is to shrink while `train` is still there, which would widen [the loss of the last machine's disk](last-machine-takes-etcd.md) to attached runs.
That takes `--new-etcd`, where this takes a plain `stratum train`.

**Cost.** Such a `train` ends about 3 s later, and 20 s at most.

**Tests.** `test_two_of_three_machines_leave_and_etcd_keeps_its_quorum[leaves last]` in `tests/test_keeping.py`, seen to fail before.
`the_last_machine_has_a_quorum_once_the_submitter_has_been_killed` in `crates/protocol/src/etcd_members.rs` is expected to fail.
