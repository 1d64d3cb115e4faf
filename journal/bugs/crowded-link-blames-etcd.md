# A crowded link was told as a stall of etcd

**Found by** the audit.

**How it showed.** With links capped at 6 Mbit/s, two of 38 trials said that etcd could not be reached.

**Cause.** Links between nodes were given 7 s while others flowed, and the way to etcd was not. That cause comes from reading; the trials were not repeated.

**Fix.** It is given the same.

**Cost.** While nodes exchange data, an outage of etcd is told after 7 s and not 5.

**Test.** `so_is_the_way_to_etcd` in `crates/protocol/tests/starts.rs`.
