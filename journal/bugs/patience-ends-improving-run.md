# Another `eval_every` ended a run at its best epoch

**Found by** the testing of runs' histories.

**How it showed.** A run whose last epoch was its best was made longer with a lower `eval_every`. It trained nothing, and logged `finished`.

**Cause.** An old record was judged by the present schedule, though its own evaluation had not counted as scheduled, or there had been none.

**Fix.** A record's own evaluation counts if the present job schedules it, and an epoch that was not evaluated ends nothing.

**Test.** `another_eval_every_ends_no_run_at_its_best_epoch_or_at_one_that_was_not_evaluated` in `crates/protocol/src/commit_log.rs`.
