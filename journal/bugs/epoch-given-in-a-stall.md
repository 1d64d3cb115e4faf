# N21: `status` gave a new epoch in the middle of a stall

**How it showed.** In an audit (`linkshift`, seed 840004), the coordinator's machine was cut off just as it committed epoch 130. `status` gave 129 for 5 s, and then 130 for
the other 65 s of the stall. The log said `resumed` at 129, and then saved 130, which had the reference's bits.

**Cause.** The new coordinator found the commit in etcd and handed it on. A reader that cannot hear the old one [takes a committed epoch](spare-answered-first.md), as that may have announced it.

**Fix.** An announcement takes a roll call after the commit. Each agent now tells what was committed when it last answered one, and a reader goes no further than that while
the nodes still run, unless another reader has. No decision of the protocol reads the field. The simulation holds every announced epoch to it.

**Test.** `a_commit_that_only_the_successor_has_handed_on_is_not_given_in_the_stall` in `archive/roll_call.rs`. It needs the new field, so it was not run on the old code, and the seed was not run again.
`test_an_epoch_that_was_given_while_a_machine_was_away_stands_when_it_is_back` had counted on a successor to make an unannounced epoch given, and now freezes etcd for that.

**Cost.** One more field in heartbeats.

**What remains.** If the workers did answer that roll call, nobody on their side can know whether the epoch was announced, and a reader must give it or refuse. Once the nodes have stopped, the epoch
is the next generation's base, which a pass or a rest declares with no roll call, so it is given then (`nor_once_the_nodes_have_stopped`). And a reader of a folder that has the machines' stores gives
their last record. A successor could hold the record back instead. That was dropped unbuilt: a reader that heard only its side would then go back behind one that had heard the old coordinator.

**Tried again.** The simulation's check had been narrowed to workers that are led, as one that is cut off can hold a generation whose number old disks use again. A reader believes no such worker either.
But the check also spared workers just back from a pause, whom a reader does believe. It now holds those too, and passes. The test above has its case with a successor back, beside the one with a frozen etcd.

**Seen again (N50),** in the soak of 71335d2 with seed 830001, at a load of 30. etcd's quorum was frozen for 14 s with the commit of epoch 890 under way. A node was killed 0.5 s after
the thaw, and the record reached the disks 0.2 s after that. Commands gave 890 for the last 7 s of the stall, and `resumed` named 889. The nodes had stopped, so by reading the fix above does not cover it.
