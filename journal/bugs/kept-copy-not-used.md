# A12: A good copy in `RUN/kept/` was not used

**How it showed.** One bad old epoch, an agent that came before `train`, or one that had the records and no copy, was enough
(`saving/kept_copy_not_used.py`).

**Cause.** Two chosen agents tried once, oldest epoch first, only if their log was shorter, and dropped the error.

**Fix.** As [A11](change-of-launcher.md). It goes in rounds, each of which reads the sources afresh and picks other
machines. Each epoch stands alone. It runs before the first assignment, in every stall, and once more before a run fails for
a lost epoch. An error of reading makes the start wait. `--inherit` is accepted, and does nothing.

**Test.** `test_machines_that_came_first_or_have_only_the_records_are_given_the_epochs`, and the test of A10.
Seen to fail at c4cd5c8.

**Cost.** A resumed epoch is read through once more before it is sent.

**Tried again.** `predict` and `verify --recompute` still called an epoch lost that had rotted on both running machines, though `RUN/kept/` had
it twice. A pass now restores from the folder and starts again, as training does.
`test_a_pass_takes_its_epoch_from_the_folder_if_the_machines_copies_have_rotted` was seen to fail before.
