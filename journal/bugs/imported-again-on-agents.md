# Importing `rev_` types again changed nothing on agents

**Found by** the testing of backup, restore and upgrades.

**How it showed.** A run of f70ca5ab was resumed on a dataset that had been [imported again](rev-types-count-as-directed.md). On agents its MRR stayed at the wrong 0.125. The same weights scored 0.169 on the local launcher.

**Cause.** Nodes took `symmetric_but_for_types` from the copy of the dataset that they read, and an agent's cached copy has the same fingerprint. The run's own record was put back to the old import's too.

**Fix.** The run's record gains the flag from the new import, and nodes go by that record. Machines that are training without it get a new assignment.

**Cost.** Nodes that are training start again once, under the new assignment.

**Test.** `tests/test_imported_again.py::test_a_run_learns_of_rev_types_whichever_copy_its_nodes_read`.
