# A short fault put off the report of a deadlock

**How it showed.** In seed 8801422 of the simulation's `--lasting`, one of 3,500 new ones, a node deadlocks and another machine's disk is full for 4.2 s. No stall was told within
10 s of when the next epoch was due. Nothing was saved meanwhile.

**Cause.** The disk was well again before it was a stall. It then appended the record of an epoch that had been saved 4 s before. Every append counted as progress, so the backstop
waited its 7 s from there. A copy or a label of a saved epoch already did not count.

**Siblings.** 7,680 runs put a deadlock beside each of 16 passing faults, of 2 to 4.4 s. 45 were told late: those with a full disk, a hung disk or a hung device. None is now.

**Fix.** While nodes run, an append is no progress if all that the machine knows to be committed is saved and released (`Agent::is_awaited`). Nobody waits for such an append. There is no new timer.
Adding the time of a short fault to the backstop's was not tried: it would shorten the 7 s for a healthy run on a loaded host.

**What still counts.** Work that a fault has put off and that the run may need does, such as nodes that compute on after a pause. So does the rewriting of a commit log after a refused write,
if it lasts long enough to be seen: the next commit may have to wait for it. The 7 s count from the end of such work.

**Test.** `simulation/tests/late_backstop.rs`. The seed and the sweep, of which the test keeps a part, fail without the fix (seen). It was not tried with real processes.

**Cost.** None.
