# A backup could lack the best epoch

**Found by** the testing of the operator's tools, and a lead from reading the code.

**How it showed.** A host was lost after the newest epoch had been copied, and before the best. And a fetch of the best that failed was passed over, after which the old best was pruned.

**Cause.** The newest epoch counted before the one that its record names, and every failed fetch was taken for an epoch that the run had dropped.

**Fix.** The best is copied first. Copying the newest and holding its manifest back was rejected: if each best is outdone during an upload, nothing would ever count. A best epoch needs no other, so each is progress. If the run cannot give it, the latest is still copied, the old best stays, and the error is told.

**Cost.** The latest epoch reaches the backup one upload later whenever there is a new best.

**Test.** `test_backup_damage.py::test_the_best_epoch_comes_before_the_latest_and_the_old_best_stays_till_then`.
