# A fetch from a leaver that had vanished held the next start up

**Found by** the testing of notices, racks and embeddings.

**How it showed.** With learned embeddings, two of eight machines got notice and were switched off 1.5 s later. The run resumed after 30 s, and for 12 s of those its stall named two healthy machines. No epoch was lost.

**Cause.** Those two were fetching shards of the latest epoch from the leavers. A host that did not answer was waited for 10 s, and then once more. A machine must read its share of that epoch through
before its nodes start, and works on one epoch in turn.

**Fix.** A query for a part of a stored copy ends once its holder has been silent for 2.5 s and no order of the coordinator names that machine any more. The work goes on to its next holder, or fails and is ordered anew.
That covers whole copies, local shards and gathering too. A holder that answers, or that the coordinator still names, is waited for as before, and so is any while there is no coordinator.

Checking the share beside the fetch was weighed, and would race with its manifest. Asking on a thread that can be left behind would hide the query's progress from the backstop.

**Cost.** Such a query wakes twice a second while it waits. Nothing changes for one that is being answered, or for new epochs.

**Tests.** `a_silent_server_is_waited_for_only_while_that_is_needed` in `crates/cluster/src/net/query.rs`, and `crates/protocol/tests/hung_fetches.rs`. `crates/agent/src/hung_fetches.rs` runs the agent's own loop, store and client against a holder that never answers.
It fails if the loop does not pass its sources on, if a query does not heed them, or if a holder that is still named is given up. The finder's script resumed after 11 s, twice of twice, as its control does.

**What the tests leave out.** The expected failure demanded a check beside the running fetch, which would race with its manifest, so it was replaced. A second reader found the new pair weaker:
they hold that the holder is dropped, and that a needless wait ends, but would pass without what joins the two in `crates/agent/src/context.rs`. Only the finder's script has tried that.
