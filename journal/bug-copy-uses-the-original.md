# C2: `to_pyg()` went on using the untrained module

**How it showed.** With a lambda or a hook that mentions `self`, the copy predicted otherwise than the run.

**Cause.** `deepcopy` shares functions. Its memo also turned every value that a `_cached_` attribute held into None.

**Fix.** Functions that lead back to the module are copied, with their cells, defaults and globals. A method of a class
that names the module by a global cannot be, and the check against the run's program refuses that copy.

**Test.** `tests/oracle/test_trained_copy.py::test_a_copy_uses_its_own_layers`, seen to fail without the fix.

**Cost.** `to_pyg()` takes about 0.2 s more.
