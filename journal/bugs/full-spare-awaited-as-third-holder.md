# A spare with a full disk was waited for as the third holder

**Found by** the search for why `test_a_spare_is_given_no_slot_that_it_cannot_hold[disk]` once waited 300 s in vain in the whole suite. That test passed 60 times of 60 by itself, and its failed run left no files.
So it is likely, and not proved, that this was its cause: it has the same machines, but ends before the spare's disk usually fills.

**How it showed.** Two machines train learned embeddings, and a spare's small disk fills with copies. From then on nothing was saved, in 4 runs of 4 with disks of 10 to 30 MB.
Three stalled with "no work moves, though every machine answers". The fourth [told of no stall at all](silent-stall-for-a-small-spare.md). No epoch was lost.

**Cause.** A spare that is filled up still counts for its host and its rack, so that a run does not give up its only second one in silence. The same count decided whether the run has a third machine.
So each new epoch waited for a third copy on a disk that could take none. No release had this.

**Fix.** Only machines that can take copies count toward a third holder (`crates/protocol/src/coordinator/domains.rs`).

**Cost.** While the spare is full, the latest epoch has two holders, as in any run of two machines.

**Tests.** `a_full_spare_is_not_waited_for_as_the_third_holder` in the simulation, and `test_a_spare_with_no_room_for_a_copy_is_not_waited_for_as_the_third_holder`.
