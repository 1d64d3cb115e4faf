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

**Tried again,** for the loss of that file system. Without a `backup`, Stratum knows only two places: the run's folder and the machines. Keeping the machines would hold a cluster for ever, and a folder of its own choosing, such as the
user's home, is one that no plan has measured. Giving back removes nothing from the machines, and `test_a_machine_that_was_given_back_still_has_the_run_whose_folder_is_lost` shows that a run goes on from such a store.
What remains is a scheduler that wipes them, and a folder that is then lost.
`test_a_run_outlives_its_folders_disk_once_its_machines_are_wiped` shows that, and is expected to fail.
