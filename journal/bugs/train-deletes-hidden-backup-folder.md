# `train` deleted the user's `.backup/`

**Found by** the testing of the guards.

**How it showed.** With `run = "."` and a `backup`, the user's own hidden folder was gone.

**Cause.** The keeper's scratch folder had that fixed name.

**Fix.** Scratch folders that a later command removes are named for the run's id.

**Test.** `test_identity.py::test_a_run_in_the_jobs_own_folder_leaves_hidden_files_alone`.
