# A detached run dropped its plan for the survivors

**Found by** the review of weakened tests. `test_a_detached_run_grows_and_shrinks` had failed with `replace_after_seconds = 2`, and was given 6.

**How it showed.** With 2 it failed in four runs of four. The lost machine's node moved in with another machine, though a plan for three was ready, and the run moved again a little later.

**Cause.** Two timers raced. The coordinator calls for a move under the old plan after twice the run's patience. The elected agent's planner waits as long as its move would take,
but at most that same time, and it learns of the loss up to half a second later. So it lost whenever a move takes longer than twice the patience, which is usual on a large graph.

**Fix.** While its planner runs, the agent lets 5 s pass before it moves nodes under the old plan.

**Cost.** A detached run whose planner finds nothing shrinks, or grows back, 5 s later.

**Test.** `test_a_detached_run_grows_and_shrinks` in `tests/test_planning_alone.py`, with 2 again.
