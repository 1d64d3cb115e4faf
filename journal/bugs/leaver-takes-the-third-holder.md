# A leaver took an epoch's third holder with it while the only successor hung (open)

**Found by** the simulation's `--notices`, in 7 of 6,000 schedules before [the fix for quick epochs](notice-never-ends-with-quick-epochs.md), and in 1 of 3,000 after it. It has not been tried on the real programs.

**How it shows.** A machine with notice is let go though an epoch of which it was the third holder is on only two machines that stay. No epoch is lost, and the third copy is made once a machine can take it.

**Cause.** A leaver waits for a third copy only while one is ordered. None is for a machine whose disk hangs, or for one that is frozen and that a new coordinator has never heard. The four failures that were traced were of those two kinds.

**Why it stays.** No fix was tried. Waiting for any third machine that might recover would keep a leaver for all of its notice beside one that is lost for good.

**Test.** `a_leaver_waits_for_the_only_possible_third_holder_whose_disk_hangs_for_a_while` in `crates/simulation/tests/notices.rs` is expected to fail.
