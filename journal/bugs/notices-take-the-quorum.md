# Two notices took etcd's quorum

**Found by** the testing of copies, and of leads.

**How it showed.** Two of three machines got SIGTERM and left with their votes. Nothing was saved until `--new-etcd`. A notice to the last machine then lost every epoch, though others had joined.

**Cause.** etcd never went below three members, and no change being due counted as a finished hand-over. An agent also trusted a dismissal of any age.

**Fix.** If those that stay would have no quorum and nobody can take a vote, lost members are removed and then the leavers'. A member is called to see whether it runs: the testing of the fix showed that a leaver's lease outlives it, so that the first fix could remove the wrong one. Shrinking waits 2.5 s, in case all machines are leaving. A dismissal counts only if etcd and the coordinator were heard when the notice came, and an agent with no coordinator uses its whole notice.

**Cost.** Such leavers stay a few seconds longer, and etcd may have one member until machines join. If machines are shut down in turn and the last one's disk is then lost, the run needs `--new-etcd`, where the other two once had a quorum. [Both cannot be had](last-machine-takes-etcd.md).

**Test.** `those_that_stay_keep_a_quorum_though_nobody_can_take_the_leavers_votes` in `crates/protocol/src/etcd_members.rs`, and `tests/test_keeping.py`.

An agent with no rack had counted as a third rack for votes. It now may stand in any, which `no_rack_has_most_members` shows.
