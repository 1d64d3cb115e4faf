# A copied project trained the original

**Found by** the testing of a researcher's study.

**How it showed.** The job file that Python left beside a run named that run by its absolute path. In a copy of the project it trained the original, whose final epoch `keep_epochs` then removed.

**Cause.** `Job._write` made every path absolute.

**Fix.** That file names its run and its module from where it lies. There and in `Job.save`, paths that were given as relative stay so. A file of Python's that lies beside one such run and names another is refused, which covers older files and renamed runs. A backup knows its run's folder, so a copy of the run cannot write to it.

**Cost.** A saved job file with relative paths cannot be moved by itself, and an earlier release's file is refused in a copied project until its paths are corrected.

**Test.** `test_identity.py::test_pythons_job_files_go_with_their_project` and `test_its_backup_outlives_new_credentials_and_a_move_and_is_no_copys`.
