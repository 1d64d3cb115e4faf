# The last machine did not train on with newcomers

**Found by** the testing of the fix for [two notices](notices-take-the-quorum.md), as a lead.

**How it showed.** Two of a detached run's three machines left with notice, and two new ones joined. In 2 of 60 tries on the real programs nothing was saved any more, though etcd was well. The simulation stood still in 21 of 96 orders.

**Cause.** The one machine that stayed knew the latest epoch. Empty newcomers count against such a witness, unless every other machine with a slot is known to have left with notice.
A coordinator learnt that only of those which were still leaving under its predecessor. etcd has the list too, but takes no new name while the latest epoch is on one machine. So a second change of coordinator lost a leaver, and the run waited for it.

**Fix.** A coordinator takes over its predecessor's list of those that have left, from the heartbeats, and passes it on at once. A list from an earlier generation than etcd's is not believed, since a machine may have been back since.

**What stays.** If the last machine's agent is itself restarted before newcomers have their copies, nobody has lived through the last save. The run then waits for the leavers or for `--gone`, as after a blackout.

**Test.** `the_last_machine_trains_on_with_newcomers_whoever_has_coordinated_meanwhile` in `crates/simulation/tests/leavers.rs`, seen to fail before.
