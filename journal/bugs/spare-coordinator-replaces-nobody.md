# A coordinator on a spare replaced nobody

**How it showed.** Seed 2706 of the simulation's lasting faults stalled for good, and said so. The coordinator had moved to a spare that one machine with a slot could not hear, and the other was deaf.

**Cause.** Nobody is replaced while most machines with slots miss the coordinator, as in an outage. But a coordinator resigns only if most of all machines miss it.

**Fix.** It is no outage if most of all machines are led.

**Test.** `a_coordinator_that_most_machines_follow_replaces_those_with_slots_that_do_not` in `failure_detector.rs`. The seed failed without the fix (seen).

**Cost.** None known.
