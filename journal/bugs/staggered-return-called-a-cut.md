# N43: Machines that came back one by one were called a cut

**How it showed.** In the audit (triplets 860003, Ray), after a blackout: for 3 s the cause was `network`, as "etcd cannot be reached from m1".

**Cause.** If only a few machines miss etcd, the fault is taken to be theirs. But the others had only just started, and two had not been heard at all.

**Fix.** While a machine with a slot has yet to be heard, the user is told `etcd`. Once all are heard but most are new, the false cause may still show for a moment.

**Test.** `an_etcd_whose_machines_are_still_coming_is_no_cut_in_the_network`, which failed without the fix. The audit was not repeated.
`nor_is_one_whose_machines_have_only_just_come` is expected to fail.

**Cost.** None.

**Seen again** with the fix, in triplets 870006 under Ray: "etcd cannot be reached from m1", for 1.4 s, just as the last machines were heard.

**Tried again.** An agent that has just started misses nothing yet, and was taken for a sign that etcd answers. Now only one that has heard a coordinator is such a sign,
and only once there has been one for as long as the silence that is judged. Until then the stall says "does not answer m1 yet", of the coordinator too.
`nor_is_one_whose_machines_have_only_just_come` now passes, and `protocol/tests/after_a_blackout.rs` plays the whole return. Three of its tests fail without the fix (seen).
The same false cut was seen at a first start whose etcd never came. The cost: a true cut from etcd at a
start can have the cause `etcd` for its first 5 s.

**Still open.** `status` with no `train` has one heartbeat from each machine, which does not say since when that is led. So it can still see a cut between the moments at which the first
and the last find etcd, also after an outage (a sibling of N51). `nor_if_they_have_only_just_been` is expected to fail. One more field in a heartbeat would mend it. That would
send more heartbeats, and so change what every pinned seed of the simulation replays, which a wrong word for a second or two does not justify.

**Tried once more,** by reading and with 5,000 new seeds of the simulation. Only the cause and its words change, not when a stall is told or what the coordinator does.
