# A killed import to a bucket left its folder for good

**Found by** a model, testing import and buckets.

**How it showed.** After a kill just after the manifest had arrived, the same command was refused, and the staging folder, the tasks and the reservation stayed.

**Cause.** The prefix was looked at first, and had a dataset.

**Fix.** If the bucket's manifest is the staged one, the command removes all three before it says that the dataset is there. Work for any other dataset stays.

**Test.** `tests/test_import_buckets.py::test_the_same_command_removes_what_a_killed_import_has_left`
