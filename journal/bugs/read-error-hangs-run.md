# D3: After read errors, nothing was saved for ever

**How it showed.** No epoch and no stall, once the errors had passed (`saving/read_error_hangs_run.py`).

**Cause.** An epoch whose copies were lost between its commit and its announcement was never fetched again, and the nodes were never
released.

**Fix.** An epoch is looked after for as long as it is in the outboxes, which is until it is saved. With A4, a copy that was only
unreadable also comes back by itself.

**Test.** `an_epoch_that_loses_its_copies_on_the_way_to_being_saved_is_fetched_again` in `simulation/tests/storage.rs`. It fails with
the fix taken out (seen).

**Cost.** None.
