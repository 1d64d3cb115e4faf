# With `https_proxy` set, no run on several machines saved anything

**Found by** the testing of real sites.

**How it showed.** The run stalled before its first epoch, and the stall advised `--new-etcd`, which stalled in the same way.

**Cause.** Agents handed their environment to the bundled etcd, and Go sends calls to any address but loopback through the proxy. So tests on one host never saw it.
The advice followed from any long lack of etcd.

**Fix.** A member gets no variable that ends in `_proxy`, in either case. And if every machine answers and enough members run for a quorum, the stall says to let them reach each other (`crates/protocol/src/monitor.rs`).

**Tried again.** With six of eight machines named as `--gone`, the two members that were left passed for most of etcd, which had five. The stall said that the run would go on by itself, and never advised `--new-etcd`.
Machines that are gone now count for etcd's size (`test_it_is_advised_if_only_two_of_five_members_are_left_and_the_rest_named_as_gone`).

**What is left.** While any machine is silent, it may have been a member, so the stall still says what to type if most are gone for good.

**Tests.** `test_members_call_each_other_past_a_web_proxy` and `test_no_new_etcd_is_advised_while_a_firewall_parts_its_living_members` in `tests/test_etcd_recovery.py`.
