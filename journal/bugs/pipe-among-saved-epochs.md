# A named pipe among saved epochs held `export` up for ever

**How it showed.** With a pipe in place of a shard, `export` waited as for a disk that hangs. So did `verify`, and an agent that started on such a store.

**Cause.** The store opened whatever was at a path, and opening a pipe waits for its other end.

**Fix.** In a store, a pipe, a socket or a device, or a link to one, reads as an empty file. It so fails its checksum, and is mended like any other damage. It is not synced, and
a write replaces it. Opening without waiting would not do, as that fails where a file server has lent the file out. The tags and digests of a dataset's copy,
and the locks and logs of Slurm jobs, are checked before they are opened too.

**Tests.** `test_a_pipe_among_the_saved_epochs_holds_no_command_up` and `test_a_store_of_special_files_is_damaged_and_is_mended` fail without the fix (seen).
Two tests had used such a pipe for a read that hangs, and now hang it with the shim of `test_hung_files.py`.

**Cost.** One `stat` for each read, write or sync of a store. A pipe that replaces the pulse or the ledger under a running agent may still hold a write up, which is told as a disk that hangs.

**Tried again.** The code was read and its tests were run. Nothing broke. No script uses a pipe for a disk that hangs.
