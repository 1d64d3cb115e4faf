# Machines were let go with an epoch in their local shards

**Found by** a lead from reading the code.

**How it showed.** The best epoch's holders came back empty while its last local shard gave an error of reading. At Ctrl-C the machines were let go without it.

**Cause.** A collection waited for a machine's unreadable copy, and never looked at its local shards.

**Fix.** It also waits for local shards that are unreadable, or that make a whole copy and could not be fetched.

**Cost.** A machine whose local shards cannot be read holds the collection up, and the machines stay reserved.

**Test.** `keep.rs`, `a_machine_is_awaited_for_local_shards_that_may_yet_be_read`.
