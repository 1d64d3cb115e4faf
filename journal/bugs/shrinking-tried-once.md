# D15: Shrinking was tried once, and two kinds of bad machine kept their slots

**Shown by** `stalls/shrink_is_tried_once.py`, `stalls/nearly_full_disk.py` and `stalls/damaging_link_keeps_its_slot.py`.

**Causes.** The survivors' plan was looked for only when the set of lost machines changed. Only silences made a machine overdue, so one whose nodes kept failing
for its disk was not, and a failed connection counted against nobody.

**Fix.** The search is repeated whenever the survivors change, and every 20 s while it finds nothing. A machine whose nodes have failed five times for its disk is
overdue. When failed connections have ended five generations in `replace_after_seconds` or more with nothing saved, so is the machine that is an end of most of them.

**Tests.** `test_hindered_train.py::test_the_plan_for_the_survivors_is_looked_for_again`, and the last three of the simulation's `errands.rs`. All but the very last were seen to fail without the fix.

**A failed attempt.** At first only a failure that was heard of while its generation ran was counted, and a later run of the third script failed. A peer's hang-up can end the generation sooner, so now every failure counts.

**Cost.** If all failures are between the same two machines, the sender is replaced first, and may be the sound one. The other's turn comes five generations later.
