# A backup mixed two histories

**Found by** a lead from reading the code.

**How it showed.** A run was restored, went on with another `save_every`, and was restored again. Its log then had epochs of both attempts.

**Cause.** Records were only ever added after the last one there.

**Fix.** A keeper holds all pages to the run's records, and each record replaces whatever was said of its stretch of epochs. That costs three requests for each 200 records when it starts.

**Test.** `test_backup_damage.py::test_a_run_that_goes_back_leaves_one_history`.
