# A run with `recompute_every` filled the disks that it was accepted on

**How it showed:** on the least disk that its plan allowed, the run stalled for ever with "No space left" after its first or second check.

**Cause:** a check's result, as large as a checkpoint, stayed in the outbox while the run trained on. So did the rows of `predict` on real machines. And the plan counted
neither the two epochs that a check keeps while the other plan is made, nor the one that is brought to the run's folder to be compared.

**Fix:** a machine removes the results of passes as it starts to train, and plans count those three checkpoints. Further checks that fall due, as while `stratum train` is
away, are not counted: they are given up once a disk is full. A detached run on the least disks did that, and finished.

**Tests:** `test_a_run_that_checks_its_epochs_fits_the_least_disk` and `test_a_real_machine_keeps_no_predictions_once_it_trains_again`. Both failed without the fix.

**Cost:** a job with `recompute_every` needs room for two more epochs in its stores, and one more in its folder, also to be resumed.
