# Machines with notice left a failed run with its epochs

**Found by** the testing of copies.

**How it showed.** A detached run had failed on a loss that was not finite. Its two workers got SIGTERM, left in a second, and took the latest epoch and epoch 0 with them, though three spares stayed.

**Cause.** The coordinator took a failed run for a finished hand-over, and did not look after copies in that phase.

**Fix.** It looks after copies in every phase, and a failed run dismisses nobody early.

**Test.** `a_run_that_has_failed_still_hands_its_epochs_over` in `crates/simulation/tests/keeping.rs`.
