# A new folder attached to a run under other ids and classes

**Found by** the testing of backup, restore and upgrades.

**How it showed.** The run's folder was lost, and `train` attached with its credentials, on a dataset that had been made again under other names. It succeeded, every id got another row, and the backup's right names were replaced.

**Cause.** Names were checked only against the run's folder, and a new one has none.

**Fix.** Attaching holds the dataset to the digests of names in the machines' assignment. An earlier release left none there, so its backup's names are used. Without a backup, such a run's names are lost with its folder, and nothing can be checked.

**Cost.** A folder that attaches is refused if its dataset has other names.

**Test.** `tests/test_imported_again.py::test_a_new_folder_does_not_attach_under_other_ids`, whose case of an earlier release is expected to fail.
