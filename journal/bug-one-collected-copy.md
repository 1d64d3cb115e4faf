# A10: A run that had given its machines back had one copy

**How it showed.** One flipped bit in `RUN/kept/` lost the final weights (`known/one_copy_after_ray.py`).

**Cause.** One copy was collected, and was not read back.

**Fix.** `RUN/kept/second/` is a second whole store, with its own commit log. Both are read back before any machine goes, and
each mends the other at the next collection. They share a file system, so they guard against rot and not against the loss of
that.

**Test.** `test_each_collected_copy_stands_in_for_the_other_and_a_lost_old_epoch_stops_nothing`, and the test of A1.
Seen to fail at c4cd5c8.

**Cost.** Twice the room in the run's folder. At the end each checkpoint is written twice and read three times more. Saving
an epoch is unchanged.

**Tried again.** `verify` reports the single copy in a Ray folder of c4cd5c8, and passes after the next `train`, as after each of twelve changes of launcher.
