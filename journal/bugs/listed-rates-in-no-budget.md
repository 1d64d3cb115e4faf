# Listed learning rates were in no budget

**Found by** the testing of the engine's budgets.

**How it showed.** With 50 groups of 20,000 listed rates, an accepted job's nodes died at their cap. With 148 groups, planning had not ended after 120 s.

**Cause.** The budget left out the optimizer's settings, which a node is sent as text, parses and copies. And each group's settings were made by copying all groups' lists, for every budget that the planner tried.

**Fix.** The budget counts the text, the parsed lists and both copies (`Optimizer::listed_numbers`). A group copies only its own schedule, and the planner copies none.

**Cost.** A job with long lists of rates needs a larger `memory`, so one that only just fitted is refused.

**Test.** `test_listed_rates` in `tests/test_budgets.py`.
