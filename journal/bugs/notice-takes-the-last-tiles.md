# Machines with notice left with the only copies of tiles

**Found by** the stress testing.

**How it showed.** Two neighbours of a detached run left while their successors still fetched from them, and the run stalled for good.

**Cause.** A hand-over counted only epochs and votes.

**Fix.** Each agent works out which tiles it must have, and says while it lacks any that may be only on leavers. Those wait. With no successor, tiles that would leave with both of their machines go to one that stays, unless `spare_tiles` is off or it lacks the room. A first fix asked neither, and a tester had it fill a worker's disk.

**Cost.** A leaver stays until its successor has its tiles, or its notice ends.

**Test.** `test_two_neighbours_leave_and_their_tiles_stay` in `tests/test_keeping.py`.
