# A coordinator that kept being killed stayed on its machine (open)

**Found by** the fourth record of clients' requests.

**How it shows.** One machine's coordinator got SIGKILL whenever it started, and its agent lived. It was started there 75 times in one run, with no epoch for 40 s, though three other machines could have taken over.
In 3 runs of 5 a stall had the cause `network`, and named only healthy machines. No epoch was lost.

**Cause,** by reading. The agent keeps the leader's key, and nothing counts its coordinator's deaths. Each lives long enough for most machines to hear it, so the machine never resigns, and those that have missed it pass for cut off.

**Why it stays.** No fix was tried, as there was no time left to test a change to elections. The machine should resign after a few such deaths, as it does [when its agent keeps being killed](bug-elected-agent-keeps-being-killed.md).

**Test.** `a_coordinator_that_keeps_being_killed_moves_to_another_machine` in `crates/simulation/tests/relapses.rs` is expected to fail. The false cause has no test of its own.
