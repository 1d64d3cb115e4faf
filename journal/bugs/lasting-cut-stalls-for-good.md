# A lasting cut between two machines stalled a run for good

**Found by** the testing of promises.

**How it showed.** A spare that could not reach one worker took over, and the run never saved again.

**Cause.** The ends of a cut were never overdue, so the run never shrank for one.

**Fix.** When a cut outlasts a new generation, one end is overdue until the nodes have their links: the one that was suspected before, or else the newcomer.

**Cost.** The run trains without one healthy end of the cut.

**Test.** `a_spare_that_cannot_reach_a_worker_is_given_up` in `crates/simulation/tests/keeping.rs`.
