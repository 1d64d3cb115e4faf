# A detached Ray run was given back in the middle of its last backup

**Found by** the testing of launchers.

**How it showed.** An epoch that took over 90 s to upload never reached the backup, and the log said `finished`.

**Cause.** Machines leave the backup to any command that they hear, and `stratum collect` kept none.

**Fix.** `collect` completes the backup before it collects, and so before the machines go. The testing of the cluster's leads found the same fault in `predict`,
so every command that borrows a finished run's machines does that first.

**Test.** `tests/schedulers/test_ray_giving_back.py::test_a_collector_completes_the_backup`.

**Cost.** The machines are held during that upload.

## The fix missed `predict` and `train`

**Found by** CI, where that test failed now and then for `predict`, with epoch 180 of 300 in the backup.

**Cause.** `predict` completed the backup only of machines that were at work, which those of a finished run are not. So it never did. The test mostly passed because
the machines' own keeper tried again before they were given back. `train` too gave the machines back first, and completed the backup from the folder afterwards.
So did `verify --recompute` with its marks. A change of launcher, and the stop of a run that only an earlier build can train, left the backup alone.

**Fix.** The session holds the command's keeper, and `give_back` completes it between the collection and the release. `predict` and `verify --recompute` start one for
a run that no command has collected. The last two cases now stop the machines by one function, which starts one too.

That holds Ray's machines for longer after the log's end, and the collector left a run alone once a command had seen it end. So a `train` that was killed then
would have held them for good, as one that was killed in its collection already did. The collector now collects such a run too. It writes no line of the log and never
starts the run again, and its tries are twice as far apart each time.

**Tests.** In `test_a_collector_completes_the_backup`, only the command now sees the backup, so the machines cannot hide the fault.
`test_train_completes_the_backup_first_and_a_collector_takes_over_from_it` is new.

**Cost.** `train` holds its machines during the last upload, or for 10 s if the backup is silent.
