# A2: Coming back to a Ray run destroyed it

**How it showed.** With the actor `m0` dead, the next `train` killed a healthy run's agents
(`splits/ray_reattach_destroys_the_run.py`).

**Cause.** A reservation without that actor was taken for useless and released. And Ray never restarts an actor whose
constructor has raised.

**Fix.** No reservation is released on sight. The launcher starts whichever actors are missing, and tells the command where
the agents listen, so a lost roster does not matter. An actor's constructor cannot fail: a thread keeps trying to start the
agent.

**Test.** `test_coming_back_to_a_run_whose_first_actor_is_dead_and_roster_lost_keeps_it`.
Seen to fail at c4cd5c8.

**Cost.** The launcher asks each actor for its state every 2 s.

**Tried again.** A lost roster did no harm under Ray, but did at a change of launcher. See [A11](change-of-launcher.md).
