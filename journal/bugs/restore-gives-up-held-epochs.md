# A restore on healthy machines gave up epochs that they still had

**Found by** reading.

**How it showed.** After `--redo-lost-epochs`, `verify` passed though every copy of a kept epoch was removed, if the backup had skipped that epoch.

**Cause.** A restore notes the backup's gaps as given up before any machine is heard, and nothing took that back.

**Fix.** When a command takes the run up, the epochs that its machines have are taken out of the gaps. A machine that comes later counts from the next `stratum train` on.

**Test.** `test_a_restore_gives_up_no_epoch_that_the_machines_still_have` in `tests/test_backup_claims.py`.
