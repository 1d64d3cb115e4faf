# A fetch from a leaver that had vanished held the next start up (open)

**Found by** the testing of notices, racks and embeddings.

**How it shows.** With learned embeddings, two of eight machines got notice and were switched off 1.5 s later. The run resumed after 30 s, and for 12 s of those its stall named two healthy machines. No epoch was lost.

**Cause,** by reading. Those two were fetching shards of the latest epoch from the leavers. A host that does not answer is waited for 10 s, and then once more. A machine must read its share of that epoch through
before its nodes start, and works on one epoch in turn.

**Why it stays.** No fix has been tried. A fetch cannot be called off, and a check beside it would race with its manifest. Not asking again of a holder that has lost its lease would halve the wait.

**Test.** `a_fetch_that_is_no_longer_wanted_holds_up_no_start` in `crates/protocol/tests/hung_fetches.rs` is expected to fail.
