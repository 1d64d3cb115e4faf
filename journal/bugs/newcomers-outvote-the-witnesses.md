# Machines that joined during an election stalled a detached run for good

**Found by** the testing of the fixes for notices and elections, 3 times of 3. The build before them does the same.

**How it showed.** Of three machines, the coordinator's was lost, and two new ones joined within seconds. The other two had run throughout, and had every epoch and etcd's quorum.
The run waited for the lost machine, since "later epochs may have been saved", until `stratum train` was typed. Nothing was lost.

**Cause.** Witnesses of the last save are believed if they outnumber the machines that have restarted, even with an empty disk. A new coordinator is given the names of all who are in etcd, so it took the newcomers for spares that had lost their disks.

**Fix.** An empty machine that has no slot does not count against two or more witnesses, if etcd has every commit that any machine knows, and no backup is about to answer (`has_witnesses` in `coordinator/base.rs`).
Those witnesses would be believed if that machine were silent, so this trusts nothing new. Beside an etcd that has lost commits, or against one witness, it counts as before.

**Cost.** Beside an etcd that was restored to the very moment at which the witnesses were cut off, spares that have come back empty no longer hold the run up. Silent ones never did, which is a known issue.

**Tests.** `newcomers_that_join_during_an_election_do_not_outvote_the_machines_that_have_run_throughout` in `crates/simulation/tests/leavers.rs`, seen to fail before.
`empty_spares_outvote_witnesses_unless_those_are_several_and_etcd_bears_them_out` in `coordinator/base.rs` holds the limits.
