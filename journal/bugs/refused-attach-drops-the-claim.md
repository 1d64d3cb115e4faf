# A refused attach removed a live run's claim on its backup

**Found by** reading.

**How it showed.** A run was in its first epoch, with no `stratum train`. A new folder with its credentials attached, and its job was refused. The backup was left with no owner, so the machines could never write to it.

**Cause.** A refused run gives its claim up if the backup has no epoch and the folder no assignment. A folder that attaches takes the run's id, and so passed for the one that had claimed.

**Fix.** Only a command that has claimed the backup releases it.

**Test.** `test_a_refused_attach_leaves_the_claim_of_a_run_in_its_first_epoch` in `tests/test_backup_claims.py`.
