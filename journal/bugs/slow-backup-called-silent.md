# A slow or long backup was called silent

**Found by** the testing of backups.

**How it showed.** At 6 Mbit/s, a bucket never got a last epoch with shards over 8 MiB. With 300 epochs and 40 ms a request, it never got the mark of a wrong epoch, and so handed that epoch out.

**Cause.** A command gives its backup up after 10 s with no step. A part of 8 MiB was one step, as was the sync of a whole shard in a folder, and the reading of all manifests in turn.

**Fix.** Manifests are asked for 128 at a time, and each batch is a step. A folder syncs after every 8 MiB. While an epoch is sent, a step gets the time that its bytes take at 1 Mbit/s, beside the 10 s.

**Test.** The first two in `tests/test_backup_slow.py`. The folder's syncs have none.

**Cost.** A backup that hangs amid a large shard holds the end of a command up for 77 s, and no longer 10 s. The syncs are in the keeper's thread, for which training never waits, and were not timed.
