# Import let other users read ids and datasets

**Found by** a model, testing import.

**How it showed.** Every user could read a worker's ids in `/tmp`, and a dataset on its way to a bucket. Importing again opened a folder of mode 700 to all.

**Cause.** Those folders followed the umask, and a new dataset kept nothing of the old folder.

**Fix.** A worker's folder is private, and a dataset for a bucket never leaves the private hidden folder. A new dataset takes the old folder's mode, group and ACL, and its files are no more open than the old ones.

**Cost.** Other users can no longer read a worker's scratch files, or a new dataset in a folder that was closed to them.

**Test.** `tests/test_import_destinations.py::test_a_workers_scratch_is_private` and `test_a_private_dataset_stays_private`
