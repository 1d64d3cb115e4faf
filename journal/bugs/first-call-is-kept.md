# C7: A module kept something of made-up vertices

**How it showed.** A module that keeps its first call's mean trained with the mean of two rows of ones, and a new graph
got its own mean.

**Cause.** Lazy layers were sized by a real call, whose other effects stayed.

**Fix.** All but the lazy parts' own changes are put back after that call. A first attempt also put back a lazy layer's
bias, which PyG draws only then, and the run diverged. A module that uses something of its first graph is marked, and
`--new-graph` refuses it.

**Test.** `tests/oracle/test_meanings.py::test_a_module_that_keeps_its_first_graphs_mean_predicts_on_no_other`, seen to
fail without the fix.

**Cost.** Two more calls in a trace. An earlier run has the mark only once Python has resumed it.

**Attacked.** Of twelve siblings one was wrong: a parameter that the first call made from the features was made from the made-up ones. Those are now NaN, and such a module is refused (`tests/oracle/test_last_steps.py`, seen to fail without the fix).
