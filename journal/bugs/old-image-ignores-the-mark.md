# An old image of a folder passed beside a backup that knew better

**Found by** the testing of backups.

**How it showed.** A folder was put back from an image made before `verify --recompute` marked an epoch. It exported that epoch, trained on, and pruned the last trusted one from the backup too. And an image from before a restore in place gave its own epoch as the latest, though the backup had later ones.

**Cause.** The backup was asked only for its newest epoch, and only if it had the folder's own writer. A restore draws a new one.

**Fix.** A mark that the folder has neither set nor cleared shows it to be old, and counts in `export` and `--from`. If the backup did not answer in time, its keeper stops at that mark and prunes nothing. A backup of the same run that was last written from this very place is a witness, whatever its writer.

**Test.** `test_an_old_image_of_the_folder_is_held_to_the_backups_mark` and `test_an_image_from_before_a_restore_is_older_than_the_backup_too` in `tests/test_backup_claims.py`.

**Cost.** A command on an ended run reads one more small file of the backup.
