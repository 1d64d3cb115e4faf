# `--from` refused a backup that lacked one older epoch, or left a hole that failed `verify`

**Found by** the record of clients' requests.

**How it showed.** With one older epoch's folder gone from a backup, `train --from` failed every time. From a run that removed an epoch meanwhile, the new run failed `verify` for as long as that epoch counted as kept.

**Cause.** An epoch was left out only if no holder listed it, and a backup also lists what it has lost. And the new run kept all from the oldest epoch that it had got, holes included.

**Fix.** A backup is asked whether it has a good copy. The new run notes its gaps as a restored one does, so `verify` does not miss them. To keep only what is newer than the last hole would have dropped sound epochs.

**Test.** `test_an_older_epoch_that_a_backup_has_lost_is_left_out_and_never_missed` in `tests/test_from.py`.
