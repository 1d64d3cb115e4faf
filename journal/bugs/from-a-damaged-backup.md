# `--from` failed on a backup whose newest epoch was damaged

**Found by** the testing of backup, restore and upgrades.

**How it showed.** A run whose bits change with the build had only its backup, so `--from` was the only way on. One flipped bit in epoch 6 made that fail, though epochs 4 and 5 were sound.

**Cause.** It took the newest epoch that was listed. After a wrong epoch it likewise took the last before that, which a backup may have skipped.

**Fix.** It takes the newest good epoch up to there, as a restore does, and warns. An epoch that merely cannot be read is not given up.

**Test.** `tests/test_backup_damage.py::test_from_takes_the_newest_epoch_that_is_not_known_to_be_bad`.

**Cost.** That epoch is read through twice more. A bucket's URL is still refused, with the advice to copy its files to a folder.
