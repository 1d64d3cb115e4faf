# A new graph's numbers were taken for the run's

**Found by** the testing of tracing and of a study's workflow.

**How it showed.** A module that reads labels or `node_type` predicted on a new graph whose import had numbered its classes or kinds otherwise: 1% right, for 99% in torch.
Learned embeddings went to other vertices if one graph was arrays and the other a table.

**Cause.** Each sort of name had a rule of its own. Classes only drew a warning, kinds were compared only where columns had no names, and ids only if both datasets had a file of them.

**Fix.** `Names::agreement` is the one comparison. Resuming needs every sort to be the same. A new graph needs those that the model reads to be the run's first names, or plain numbers.
A dataset without ids has the ids 0, 1, 2 and so on. Renumbering was not built, since nodes would have to translate what they read.

**Cost.** A new graph whose import numbered those names otherwise is refused, and must be imported again in the run's order.

**Test.** `tests/oracle/test_new_graphs.py`.
