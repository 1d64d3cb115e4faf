# D9 and D16: A terminal or the run folder's disk blinded or ended `train`

**Shown by** `stalls/blocked_train.py`, `stalls/run_folder_disk.py`, `stalls/full_desk_ends_run.py`, `clients/full_run_folder_halts_the_run.py` and
`clients/stall_untold_when_submitter_is_hindered.py`. This page is about `train`. That `status` believed a stale log has a page of its own.

**Cause.** The one thread that hears the agents also wrote the terminal, the log and the folder's files, and an error in some of those ended the command.

**Fix.** That thread only queues. One thread writes the terminal, one the log and one the small files. A write that fails is told of once and tried until it
succeeds. A run that has finished waits for room before it says so.

**Tests.** `test_hindered_train.py`, for the terminal and a folder that refuses writes; both fail without the fix. A hung disk has a unit test in `writer.rs`.

**Cost.** Three threads. The log and the files may lag the terminal by a moment. A stopped terminal is owed only its last 10,000 lines.
