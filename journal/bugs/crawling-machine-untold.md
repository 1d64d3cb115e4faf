# A machine that ran only in moments passed for slow

**How it showed.** By reading, after [N7](crawling-node-called-a-cut.md), and then with all processes of a machine running for 20 or 50 ms in every 2 s. Nothing was saved for 22 s.
One such run told no stall, and another told one after 18 s.

**Cause.** The agent times its nodes' pauses by its own clock, which skips the pauses that it shares with them. Its heartbeats came often enough never to be late.

**Fix.** The clock also gives its longest true gap, and the agent counts its own pauses by the rule for a node's. They are told as those of all its nodes, so no message changes, and
the coordinator decides as before. Each counts for 2 s at most, so that a host which was suspended, `train` included, and is slow to wake, tells no stall.
The same two runs now tell it after 5.5 and 6.1 s.

**False stalls.** One would take three pauses of the agent's loop, of 1.5 s or more, with no second of running and no commit between them. In 31 tests at a load of 130 to 160 on 32 cores,
no agent had a single gap of over 0.5 s, but for those that a test froze.

**Tests.** `a_machine_that_runs_only_in_moments_is_told_of_in_ten_seconds_and_costs_no_work` in `simulation/tests/standstills.rs` fails if the agent is not given its gaps (seen).
In `protocol/tests/late_listeners.rs`, `so_is_a_machine_that_crawls_as_a_whole` was expected to fail. It now hands the gaps on as the agent's loop does, and asks for the stall itself, after 6 s.
The test below it has four cases that are no stall.

**Cost.** An agent that crawls while its nodes run well is told of in the same words, if no epoch is committed for 5 s. Pauses of under 1.5 s are still only slowness.

**Tried again,** with processes and epochs of seconds. Pauses of 2 s with 50 ms between them were told after 6.2 s, of that machine alone. Pauses of 1.1 s, and of 2 s with 1.6 s between them, were no stall.
