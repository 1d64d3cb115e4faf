# A `--from` run that was attached from a new folder gave the old run's weights

**Found by** the testing of the operator's tools.

**How it showed.** With only a copy of the credentials in the folder, `train --from` copied the old run's epochs again, now up to a later one. `status` and `export` gave those, and none of the run's own was collected.

**Cause.** The folder was filled before any machine was asked, and what the machines had inherited was adopted without a comparison.

**Fix.** The epochs are taken over just before the first assignment. A folder that has only credentials first asks the machines, and becomes their run's. What a run has inherited is compared wherever its job is.

**Test.** `test_identity.py::test_a_from_run_is_attached_from_a_new_folder_with_its_own_epochs`.
