# K9: A run kept a plan that was too small for the new build

**How it showed.** On one plan, an int8 regression needs 10 to 12% more memory than it did at e483d90, since it is now evaluated in float32. Real machines went on with the plan that they had, whatever the cap. A run of e483d90 with a cap of 220 MB now gets another plan.

**Cause.** A plan was held against memory only by the build that made it.

**Fix.** If another build issued the assignment, `train` counts the plan's memory again, and plans anew if a node would exceed its cap.

**Test.** `test_a_plan_that_an_upgrade_has_outgrown_is_made_anew` in `tests/test_foreign_runs.py`, seen to fail without the fix.

**Cost.** One look at the graph's partitions in the first `train` after an upgrade.

**With no `train`.** Upgraded agents take the old plan up by themselves. The kernel holds each node to its cap, so one that needed more failed five times and ended the run, with no word of why.
An agent now counts each node's budget under another build's plan. If that is over the cap and the node fails, the stall and the run's end say so, and that `stratum train` plans anew.
The node is still tried, because a budget has slack and such a run may work. `test_agents_that_have_outgrown_their_plan_say_so_with_no_train` fails on the unfixed build (seen).
It costs the agent one compilation of a stage for each start of a node, and only under another build's plan.

**Tried again.** By reading only. The count changes the words of a failure and never whether a node starts, and an earlier build's assignment has no leeway, so it does not shrink by itself. Nothing was found.

**Still open:** such a run stops until `train` is run. `test_agents_that_have_outgrown_their_plan_train_on_with_no_train` is expected to fail.
