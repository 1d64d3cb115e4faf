# Spare tiles were given up after ten tries

**Found by** the testing of leads.

**How it showed.** After an outage of 80 s at its start, a run had no spare tiles, and a later spare could not start.

**Cause.** The thread that fetched them ended after ten tries.

**Fix.** The agent's loop starts a fetch whenever one is due and none is under way.

**Test.** `spare_tiles_are_tried_again_after_any_number_of_failures` in `crates/agent/src/spare_tiles.rs`. The outage of 80 s is not in the suite.
