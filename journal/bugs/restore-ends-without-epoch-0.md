# A restore on machines with other names never made epoch 0 again

**Found by** the testing of the promises' limits.

**How it showed.** The backup had yet to get epoch 0. The restored run finished without it, and `verify` failed.

**Cause.** The coordinator makes epoch 0 again once all who may have it have departed. Its record named the lost machines, which were never of this run's assignment, and so could not depart.

**Fix.** A machine that only the record knows of is not waited for. That is safe for this epoch alone, which comes out the same whenever it is made.

**Cost.** None.

**Test.** `test_a_restore_on_machines_with_other_names_makes_epoch_0_again` in `tests/test_backup_claims.py`.
