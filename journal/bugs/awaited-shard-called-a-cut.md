# N60: `status` called a thawed machine a cut, if another waited for its shard

**How it showed.** In [the tenth check](../promise-checks.md) (pair 900011), 0.2 s after m0 thawed, one `status` said "the network is cut between m0 and m1: m0 cannot be reached from m1". The log was right.

**Cause.** That of N3: `status` has one heartbeat from each machine, and no past. N3's fix put a silent link between nodes down to an end that had just come back, but not
an agent's wait for a shard.

**Fix.** The user is told the same of both. What the coordinator does is unchanged.

**Test.** `a_machine_that_has_just_come_back_is_no_cut_for_one_that_awaits_its_shard` in `protocol/tests/late_listeners.rs`, which failed without the fix (seen). The audit was not repeated with it.

**Cost.** A real cut between two agents is called so up to 5 s later, if the one that is waited for has just been away. The stall is told as soon.

**Tried again,** by reading. Each wait that gave a stall still gives one, and the coordinator's `diagnose` is as it was. Nothing was found.
