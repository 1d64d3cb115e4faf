# With no backup, a first folder gave its own last epoch as the latest

**Found by** the record of clients' requests.

**How it showed.** A run stopped at epoch 6, and went on to 9 from a second folder. With the agents gone, `status` and `export` of the first gave 6 with exit code 0.

**Cause.** A folder whose run has ended passes for whole. Only the machines or a backup could say otherwise.

**Fix.** A `stratum train` that sets real machines to train notes its folder and its assignment's id in the user's home, under the run's id and credentials. Another folder of that run with an older assignment then gives no epoch as the latest, and names the one that went on. A copy is a run of its own, and is left alone.

**Rejected.** To write a mark into the first folder: [no command writes into another's](command-writes-into-another-folder.md), and it may be on another host. To doubt every ended run whose machines are away: that is the usual state of a finished run, which the last release reads.

**What stays.** If the two commands share no home, there is no backup and no machine answers, then every byte that the first can read is the same as if the run had never gone on. No fix can tell the two apart.

**Test.** `test_nor_does_it_with_no_backup` in `tests/test_backup_claims.py`. Its case `other` is expected to fail.

**Cost.** One small file in the user's home for each run on real machines.
