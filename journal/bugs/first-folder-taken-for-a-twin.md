# A folder gave an old epoch as the latest after another had gone on with its run

**Found by** the record of clients' requests.

**How it showed.** A run stopped at epoch 7, and finished at 47 from a second folder. With the agents gone, `status` and `export` of the first gave 7 with exit code 0, beside a backup that had 47.

**Cause.** The backup's word was dropped whenever its last writer was another folder that is still there. That is meant for a folder and its copy.

**Fix.** It is dropped only if this folder is a copy of that one, if the launcher allows no attaching, or if an earlier release wrote the backup. For a run with no backup, see [the note of the last trainer](first-folder-with-no-backup.md).

**Cost.** The first folder gives no latest epoch, and needs `--epoch`.

**Test.** `test_a_folder_gives_no_latest_epoch_once_another_has_gone_on_with_its_run` in `tests/test_backup_claims.py`.
