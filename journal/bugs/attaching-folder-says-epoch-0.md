# `status` vouched for epoch 0 in a folder that had yet to attach

**Found by** the record of clients' requests.

**How it showed.** `train` was typed in a folder with only the credentials. Until a machine called in, `status` gave epoch 0 with exit code 0, while the machines were at 876.

**Cause.** A folder with a job and no assignment passed for a run that had issued nothing.

**Fix.** `train` first leaves `attaching.json` in a folder that began so, and the latest epoch is in doubt until it has an assignment.

**Cost.** `status` exits with 1 in such a folder until it has attached, and the folder has one more file.

**Test.** `tests/test_identity.py::test_a_folder_that_has_yet_to_attach_vouches_for_no_epoch`
