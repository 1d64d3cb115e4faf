# D26: Under Ray, Ctrl-C could keep the machines for good

**How it showed.** In `predict --new-graph`, and between the dismissal of the agents and the release
(`data/ray_new_graph_keeps_machines.py`, `splits/ray_reservation_without_agents.py`).

**Cause.** Every reservation was detached, even that of a temporary run whose credentials were then deleted. And an actor
whose agent had been dismissed passed for an agent.

**Fix.** A reservation for machines that will save nothing is not detached, so Ray removes it with the command, even after
SIGKILL. An actor starts its agent again for each new command.

**Test.** `test_a_prediction_that_is_killed_holds_no_machines` and
`test_a_crash_at_any_step_of_giving_back_loses_no_epoch_and_no_machine`.
Seen to fail at c4cd5c8.

**Cost.** None.

**Tried again.** A crash while a run left Ray for another launcher kept the machines for good. See [A11](change-of-launcher.md).
