# A run that was copied onto a longer one gave that one's weights

**Found by** the testing of the promises' limits.

**How it showed.** A run of 8 epochs was copied over the copy of an earlier one of 20, with another rate. `export` gave the earlier run's epoch 20, and `train` went on from it.

**Cause.** The record beside a copy stands in for a lost line of the commit log, also beyond its end. A store that the new run does not have keeps its whole log too.

**Fix.** Each manifest names the run's *lineage*: a hash of its job and of the epoch that it inherited, which is worked out once and so outlasts upgrades.
Unless `train` is at work in the folder, commands refuse it if any store's newest epoch is another run's (`crates/cluster/src/copies.rs`).

| that epoch | is another run's if |
|---|---|
| names another lineage | it is later than the inherited epochs, or any store has recorded other weights for it |
| names none | it lies beyond the end of a log that has ended, and beyond the job's `epochs` |
| names none, and another job than this build does | any store has recorded other weights for it, or it lies beyond the log, whose last epoch names another job and ends the run or is this build's |

**The first fix** compared only the jobs' ids, beyond the end of a log that had ended. It passed three mixtures: a killed run, an old run as long that has `kept/`, and one job `--from` two runs.
In the second, the store that answers first decided: 240 exports gave the old run's weights about 7 times in 10, so the tests export 100 times.

**Not chosen.** Holding manifests to the run's `job_id` would refuse sound runs, as a later build may call the same job otherwise.
So might holding every record to the log's hash, once a lost epoch has been redone with other bits. A lineage in each record would grow every log and backup.

**Cost.** Every command reads one more record and manifest from each store in the folder, all at once. A store that hangs for 3 s is not judged.

**Tried again,** with learned embeddings, backups, `--from` and the release's runs. A reference has no assignment, so its folder was never judged: copied over a longer one, it was "finished, with epoch 11 of 8 saved" and exported the other's weights.
Its folder is now refused if it has any other store, or a committed epoch that neither its log nor its commit log has. A reference records each epoch first, so one damaged file refuses no sound one.

**Tests.** Those of copied runs and mixtures in `tests/test_identity.py`. One shows that a job which a later build calls otherwise still passes.

**What is left.** Two runs of 0.2.0 that differ only in their `--from` left nothing that tells their later epochs apart, if the shorter was killed or had as many `epochs`. That has an expected failure.
