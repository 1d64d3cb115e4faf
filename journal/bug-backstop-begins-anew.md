# A short fault put off the report of a deadlock (open)

**How it showed.** In seed 8801422 of the simulation's `--lasting`, one of 3,500 new ones, a node deadlocks and another machine's disk is full for 4.2 s. No stall was told within
10 s of when the next epoch was due. Nothing was saved meanwhile.

**Likely cause,** from reading. The disk is well again before it is a stall. The work that it had put off then counts as progress, and the backstop waits its 7 s from there.

**Fix.** None was tried, for lack of time. The time for which something was late since the last save could count towards the backstop's.

**Test.** `simulation/tests/late_backstop.rs` is expected to fail.
