# Machines that had gone hid a lack of tiles

**Found by** the stress testing.

**How it showed.** After twelve spares had come and gone, a lack of tiles was told for minutes as "no work moves".

**Cause.** The search for a tile called every machine that the run had ever had, and waited 10 s for each.

**Fix.** It calls those that hold a lease.

**Test.** `machines_that_have_gone_are_not_called` in `crates/cluster/src/net/roster.rs`.
