# A resumed run would have compared scores of two definitions

**Found by** reading, once three scores had been mended: the areas of links, ranks under the user's decoder on an undirected graph, and macro-F1 with a label that is never known.

**How it showed.** With `best_by = "val_score"`, an old score that was too high stayed the best for good and let patience end a run that was improving. One that was too low lost to the first new score, and its epoch was removed.

**Cause.** A record had the best score, but not what it was a score of.

**Fix.** An evaluation reports its `metric_revision`. When that differs from the best's, the best and patience start afresh, and the old best is kept as `former_best`, on the machines, in the backup and by `--from`. It comes from the nodes, so it holds with no `train` attached. Jobs whose score has not moved, and those that go by the loss, are not affected.

**Test.** `scores_of_two_definitions_are_never_compared_and_the_old_best_stays` in `crates/protocol/src/commit_log.rs`.

**Cost.** Such a run keeps one more epoch, with a third holder like the best. Plans count it for any job that goes by the score, unless [a stored run would then no longer fit](third-holder-refuses-stored-runs.md).
