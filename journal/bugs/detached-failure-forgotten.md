# A run that had failed while detached tried again

**Found by** the testing of the fix for [failed runs](failed-run-trains-on.md), as a lead.

**How it showed.** With no `stratum train`, a run failed, and `status` said "stopped". After a restart of the agents, or any change of coordinator, its nodes started again.

**Cause.** Only the coordinator's memory had the failure.

**Fix.** The generation in etcd records why the nodes were given up. A later coordinator learns the latest epoch, and then fails for the same reason. A new assignment starts afresh.
So does a coordinator that hears `stratum train` in its first 5 s: a command that starts together with the agents finds no failure to answer, and would otherwise end with the old one.

Having the agents issue an assignment to rest was weighed. It loses the reason, and keeps the elected agent from planning anew for nodes that an upgrade has outgrown.
A lost epoch is not recorded, since each coordinator finds that out from the disks, and a disk may have come back.

**Cost.** One write to etcd as a run fails. Mending the cause and restarting the agents no longer resumes a detached run; `stratum train` does.

**Test.** `a_run_that_has_failed_with_no_train_stays_so_until_one_comes` in `crates/simulation/tests/errands.rs`, seen to fail before.
