# `predict` and torch disagreed on a new graph with other arrays

**Found by** the testing of tracing, and the following of leads.

**How it showed.** A new graph that lacked a relation still got that relation's root weight. One without labels gave `train_mask=None` an empty mask, whose mean counted as 0.
One with weights had them ignored, though `to_pyg()` used them.

**Cause.** A trace is made for the arrays that the run's dataset has, and only the graph's size was compared.

**Fix.** A module that goes kind by kind needs the same kinds and relations. For any other change of arrays, Python traces the module for the new graph and the signatures must be equal.
A mean over an empty mask is refused. A mask that no vertex has leaves an argument at its default, in training too.

**Cost.** The command line cannot trace, so it refuses such a graph even where the module would not use the array.

**Test.** `tests/oracle/test_new_graphs.py`.
