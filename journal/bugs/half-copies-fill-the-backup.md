# A backup's own half copies kept it full for good

**Found by** the record of clients' requests.

**How it showed.** Another file took some of the disk for a few seconds. The backup then stayed at epoch 12 while the run reached 157, and eleven folders with no manifest had the room.

**Cause.** A failed upload left its finished shards. Those went only after a good upload.

**Fix.** A round that lacks room removes every unfinished copy. It goes again at once only if something older than that round has gone, so the last round ends.

**Cost.** The finished shards of a failed upload are sent again.

**Test.** `test_half_copies_keep_no_backup_full` in `tests/test_full_backup.py`.
