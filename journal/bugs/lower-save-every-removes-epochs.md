# A lower `save_every` removed epochs that were to be kept

**Found by** the testing of runs' histories.

**How it showed.** A run with `keep_epochs = 8` saved epochs 10 to 60, and was resumed for one epoch with `save_every = 1`. Epochs 10 to 50 were removed.

**Cause.** The oldest kept epoch was counted back by the job's present `save_every`, and not over what had been saved.

**Fix.** A new record counts back over the earlier records. Where one is lost, more epochs stay. `keeping.rs` now holds the one rule for what is kept, what a store lacks and what may go from it.

**Test.** `saved_epochs_are_counted_whatever_save_every_has_become` in `crates/protocol/src/keeping.rs`.
