# D14: A coordinator that could not be called never stepped down

**How it showed.** `stalls/coordinator_cannot_be_called.py`.

**Cause.** The leader's key lasted as long as a lease, which needs only calls out.

**Fix.** Each registration says whether the machine hears a coordinator. The elected one resigns when most do not, or when it
cannot go on without a machine and one with a lease does not hear it (`tenure.rs`). The simulation found the second case.

**Tests.** `test_a_coordinator_that_cannot_be_called_gives_way`, seen to fail without the fix, and
`a_coordinator_that_most_machines_do_not_hear_gives_way`.

**Cost.** A write to etcd for each machine when the coordinator is lost and found.
