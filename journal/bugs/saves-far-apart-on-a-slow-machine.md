# Saves are over 10 s apart while a machine runs a tenth of the time (open)

**Found by** the simulation, once its scenario was run with more seeds.

**How it shows.** One machine runs for 0.1 s in each second, so an epoch takes 5 s. In 330 runs of 100 s, 12 had a gap of over 10.5 s between saves, with no stall. The usual gap was 4 to 6 s.

**Cause.** Three of those gaps were traced. No roll call was repeated, and no timer ran out. A save needs two roll calls, and each takes that machine two of its turns, so 2 s.
The rest is its disk, which in the simulation puts each piece of work off by another turn with a chance of one in four.

**Why it stays.** That wait has no bound, so no protocol bounds the gap. It could only be told as a stall, and such a machine is promised to raise none.
Roll calls that overlap would save up to 2 s of a gap. They would make it rarer and no more, so they were not built.

**Test.** `nor_do_ten_seconds_pass_between_its_saves` in `crates/simulation/tests/scenarios.rs` is expected to fail. With disks that put nothing off, the same scenario passes in every phase.

**A full link does the same.** [The twentieth check](../promise-checks.md#the-twentieth-check) measured that, and `tests/test_full_links.py` is expected to fail for it.
