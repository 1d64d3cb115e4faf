# A founder of etcd got a successor in the run's first second

**How it showed.** `test_the_plan_for_the_survivors_is_looked_for_again` once waited in vain for a stall's advice. It ends one machine and freezes another, and picks them by the log so that at most one has a member of etcd.

**A wrong guess** was that the new plan had come before the freeze. With the freeze put off by 0 to 12 s, the advice came every time.

**The cause.** On three busy cores, 6 of 48 starts logged a fourth member. The first agent to take its lease is elected at once, and found two founders' hosts without leases, so it added a learner in their place.
They took their leases a moment later. If the learner and the coordinator are on the two machines that are no founders, the test takes two founders away, and etcd has no quorum. The failed run's folder was not kept, so that last step is inferred.

**The fix.** While a member's host has no lease, adding a learner waits for the same 7.5 s of unbroken renewals as removing a member. None of 48 starts then had a fourth member. The test is unchanged, and `lease.rs` has one for the rule.

**The cost.** Where most members' hosts really have no lease just after an outage, their successors come up to 7.5 s later.
