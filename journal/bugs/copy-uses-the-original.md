# C2: `to_pyg()` went on using the untrained module

**How it showed.** With a lambda or a hook that mentions `self`, the copy predicted otherwise than the run.

**Cause.** `deepcopy` shares functions. Its memo also turned every value that a `_cached_` attribute held into None.

**Fix.** Functions that lead back to the module are copied, with their cells, defaults and globals. A method of a class
that names the module by a global cannot be, and the check against the run's program refuses that copy.

**Test.** `tests/oracle/test_trained_copy.py::test_a_copy_uses_its_own_layers`, seen to fail without the fix.

**Cost.** `to_pyg()` takes about 0.2 s more.

**Tried again.** `to_pyg()` of some 190 modules, and of their runs from before the fix. One that branches on its number of
vertices was refused, since the check's small graph took the other branch. The check now notices that, and abstains
(`test_a_module_that_goes_by_its_graphs_size_is_copied`).
