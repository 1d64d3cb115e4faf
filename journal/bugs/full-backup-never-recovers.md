# A full backup stayed full after `keep_epochs` was lowered

**Found by** reading, and then reproduced on a small tmpfs.

**How it showed.** The disk filled with 12 epochs kept. The run went on to 16 with `keep_epochs = 2`, and the backup stayed at 12, with a warning.

**Cause.** A backup was pruned only after an upload, and by the record of its own newest epoch, which still said to keep all.

**Fix.** A round that fails for lack of room removes what the run's latest record no longer keeps. The backup's own last `keep_epochs`
stay, with their best and epoch 0, and the newest is read through first. The index is written afterwards, as there is no room before,
so a `verify` in that moment misses old epochs. A bucket's quota is not recognised as a lack of room.

**Cost.** A full backup is pruned before its next epoch has arrived, down to `keep_epochs`.

**Test.** `tests/test_full_backup.py`.
