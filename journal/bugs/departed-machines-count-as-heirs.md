# Machines that had left counted as heirs

**Found by** the testing of leads.

**How it showed.** After a spare had left, each notice in a run on two machines took 25 s, and warned falsely.

**Cause.** A new coordinator took every machine that it had never heard for one that stays.

**Fix.** One that has had notice, or that the nodes have run without, does not count.

**Test.** `a_spare_that_has_left_is_not_waited_for_by_the_next_leaver` in `crates/simulation/tests/keeping.rs`.

**Since then,** coordinators also [pass on who has left](leavers-forgotten-by-the-next-coordinator.md), so the next one knows of a machine that went before its predecessor.
