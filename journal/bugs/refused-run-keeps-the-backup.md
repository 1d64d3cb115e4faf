# A refused command claimed the backup, or left half a restore

**Found by** the last review of the fixes.

**How it showed.** A `train` that Slurm did not take kept other runs out of its `backup`. A restore from a read-only backup ended with the system's bare error, in a folder that then waited for its epochs.

**Cause.** Both wrote before the last thing that could refuse them.

**Fix.** The claim comes just before `sbatch`, and is given up if the run is refused before its first assignment. A restore first tries a write, and names the way out.

**Test.** `test_a_job_that_slurm_does_not_take_claims_no_backup` and `test_a_read_only_backup_is_refused_only_if_it_has_never_worked` in `tests/test_identity.py`
