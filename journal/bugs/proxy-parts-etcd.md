# With `https_proxy` set, no run on several machines saved anything

**Found by** the testing of real sites.

**How it showed.** The run stalled before its first epoch, and the stall advised `--new-etcd`, which stalled in the same way.

**Cause.** Agents handed their environment to the bundled etcd, and Go sends calls to any address but loopback through the proxy. So tests on one host never saw it.
The advice followed from any long lack of etcd.

**Fix.** A member gets no variable that ends in `_proxy`, in either case. And if every machine answers and enough members run for a quorum, the stall says to let them reach each other (`crates/protocol/src/monitor.rs`).

**What is left.** While any machine is silent, it may have been a member, so the stall still says what to type if most are gone for good.

**Tests.** `test_members_call_each_other_past_a_web_proxy` and `test_no_new_etcd_is_advised_while_a_firewall_parts_its_living_members` in `tests/test_etcd_recovery.py`.
