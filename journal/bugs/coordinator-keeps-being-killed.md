# A coordinator that kept being killed stayed on its machine

**Found by** the fourth record of clients' requests.

**How it showed.** One machine's coordinator got SIGKILL whenever it started, and its agent lived. It was started there 75 times in one run, with no epoch for 40 s, though three other machines could have taken over.
In 3 runs of 5 a stall had the cause `network`, and named only healthy machines. No epoch was lost.

**Cause.** The agent kept the leader's key, and nothing counted its coordinator's deaths. Each lived long enough for most machines to hear it, so the machine never resigned, and those that had missed it passed for cut off.

**Fix.** At the third death within 20 s the machine resigns, in the same way as when its coordinator is not heard (`tenure.rs`). The count stays in the agent's memory.
It is not put in the leader's key, where [another mark caused a stall](elected-again-cannot-write.md). A coordinator that the agent ends itself does not count.

**Cost.** The move takes up to half a second, or 2.5 s if no other machine stands.

**Tests.** `a_coordinator_that_keeps_being_killed_moves_to_another_machine` in `crates/simulation/tests/relapses.rs`, the one after it, and its namesake in `tests/test_elected_again.py`, which was seen to fail before.
The false cause has no test of its own.
