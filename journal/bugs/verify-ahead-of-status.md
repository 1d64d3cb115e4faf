# `verify` vouched for an epoch that was not yet saved

**Found by** the check of histories.

**How it showed.** With `keep_epochs = 1`, it listed epoch N + 1, and a later `status` gave N.

**Cause.** Any committed epoch could stand in for a latest one that was no longer kept.

**Fix.** It asks for the latest saved epoch again, and nothing later stands in.

**Test.** `a_later_epoch_stands_in_only_once_it_is_saved` in `archive/src/verify.rs`
