# B5: After a blackout, a quorum gave the epoch before the last announced

**How it showed.** `clients/old_epoch_after_blackout.py`: one holder came back empty and the other late.

**Cause.** A new coordinator cannot declare an epoch whose holders are away, and readers preferred its word to the records.

**Fix.** Unless nodes have been running, whose agents remember every declaration, the last committed record counts (`Answers::saved`; see B4).

**Tests.** `roll_call::a_record_counts_where_nobody_can_remember_that_it_was_announced`, and `test_answers.py::test_after_a_blackout`.
The Python tests were run against the earlier build, and none passed.

**Cost.** None.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.
