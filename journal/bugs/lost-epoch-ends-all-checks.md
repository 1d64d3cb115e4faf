# One lost epoch ended all of `recompute_every`'s checks

**Found by** the record of clients' requests.

**How it showed.** With `keep_epochs = "all"` and the base of one check lost, `train` tried that check again and again. The later ones were neither made nor told of.

**Cause.** An epoch that is kept was taken to be there.

**Fix.** A check is made only if a machine or the run's folder has its base, and is otherwise told of as missed.

**Test.** `a_kept_epoch_that_is_lost_costs_only_its_own_check` in `submit/src/checks.rs`
