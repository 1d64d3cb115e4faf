# In a hidden partition, a run got two Slurm jobs

**Found by** the testing of launchers.

**How it showed.** A second `train` submitted again, and its job file replaced that of the job that waited.

**Cause.** `squeue` leaves such partitions out for every user but root, unless it is given `--all` or a job's id.

**Fix.** The search by name passes `--all`. Every other call names the job's id.

**Test.** `tests/schedulers/test_slurm_sites.py::test_a_job_in_a_hidden_partition_is_found_again`.
