# `train` never mended a backup that took over 30 s to read

**Found by** the testing of backups.

**How it showed.** A finished run's backup had a flipped bit in epoch 18 of 20. Each `train` read for 70 s and ended with no warning, and `verify` still found the copy corrupt.

**Cause.** A round reads copies for 30 s, from the oldest on, and the last round began there again. A copy that was never read counted as good.

**Fix.** Copies that the command has never read go first, and a finished run's keeper goes on until there are none. To do so for a stopped run too would hold up every Ctrl-C and every time limit.

**Test.** `test_a_finished_run_mends_a_backup_that_takes_long_to_read` in `tests/test_backup_slow.py`.

**Cost.** A command that completes a finished run's backup reads what it has not yet read, and holds the machines meanwhile. One that has trained for long has read it all already.
