# `train` submitted a job beside a waiting one of the user's own script

**Found by** the testing of Ray and Slurm.

**How it showed.** Both jobs waited, and whichever started second failed at the run's lock.

**Cause.** Such a job has any name, and leaves no trace in the run's folder until it starts.

**Fix.** Before it submits, a command reads the scripts of the user's waiting jobs that have enough machines (`scontrol write batch_script`, which the manual allows a job's owner).
It is refused if one has `stratum train FILE` and that file names the run.

**Test.** `tests/schedulers/test_slurm_sites.py::test_nor_does_one_of_the_users_own_script_that_has_never_started`, and the unit test in `sbatch/own_scripts.rs`.

**What stays.** A file that is named by a variable, or by a relative path after a `cd`, is not found, as only running the script would tell. That case of the test is expected to fail.
To guess from the job's working directory would refuse every job of a sweep that is submitted from one folder.

**Cost.** One more `squeue` for each submission, and one `scontrol` for each such waiting job.
