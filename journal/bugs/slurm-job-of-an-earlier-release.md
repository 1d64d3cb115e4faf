# `train` refused its own job if an earlier release had submitted it, and gave a renamed one a second

**Found by** reading the fixes for launchers.

**How it showed.** After an upgrade, the same job file was called "another job". A job that had been renamed was not found at all, so a second was submitted, whose files replaced those of the first.

**Cause.** A job was known by a hash of all that a build knows of it, which grows with each release, and was looked for only by its name.

**Fix.** The command compares its job, module and first weights with the copies that the batch job reads, and names each difference. Only `--redo-lost-epochs` and `--gone` are still hashed, and a command without them attaches to any such job.
Before it submits, it also asks Slurm about the job that last trained the run, whatever that is called.

**Test.** `test_a_job_is_known_by_its_files_whichever_release_has_submitted_it` and `test_a_job_that_was_renamed_gets_no_second` in `tests/schedulers/test_slurm_sites.py`. Both failed before.
A running and a held job of f70ca5ab's own programs were also attached to, and the first was stopped, resumed and verified.

**What is left.** A job from the user's own script is unknown until its first start. A second job then fails at the folder's lock.
