# E1: Nodes died at the cap that the planner had accepted

`plans/nodes_outgrow_their_budget.py` showed three ways.

| what took the memory | now |
|---|---|
| Ranking listed every repeat of a query's known pairs before it made a set of them. | They go into the set one at a time. |
| Each pass lists anew what follows from the features alone, so a program can be far longer than its model. | `Program::bytes` measures the program, and the budget has five of it: two that are held, and what compiling takes. It also counts each thread's notes on a pass, constants, formulas and the operations of evaluation. |
| Each thread gathered a whole strip of predicted rows for one write. | Writes are of 32 kB, which the budget names. |

`tests/test_budgets.py` runs each at exactly its plan's figure, and each failed on the old build. `tests/test_plans.py` draws random
jobs of these shapes. A budget is now larger by 32 kB a thread, and by well under a megabyte for a built-in model.

`predict` also refuses beforehand what the disk of its output, or of emulated machines, cannot hold (`tests/test_disks.py`).

**Tried again.** `predict` did not look at real machines' disks. It now asks those whose nodes make the rows, at the cost of one query each
(`test_predictions_that_a_real_machine_cannot_hold_are_refused`, which without that was still waiting when it was ended after 100 s). An older run with not a byte to spare under its cap still exports and predicts.
It resumed on machines that had kept its plan. On emulated ones it was refused, for 269 kB, and told which `memory` would do.
