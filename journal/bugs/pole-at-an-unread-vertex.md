# H9: An infinity that no edge read ended a run as diverged

**How it showed.** `(1 / sums)[target]`, with a sum over edges for each of several heads, trains in torch on a graph with isolated vertices. Here it raised `DivergedError` in the first epoch, with advice to lower the rate.

**Cause.** A factor of the target is applied after the sum, so an empty sum was multiplied by infinity. Only rows of one column, and functions that are applied on the edges, were kept finite there.

**Fix.** A wider row is too, if it is the reciprocal, a negative power or the logarithm of a sum over edges. Doing so for every row would cost each layer a selection.

**Test.** `tests/oracle/test_poles.py`. The reciprocals were seen to diverge without the fix.

**Cost.** Such a module has one more operation. A pole that is reached in another way still ends the run with that error, and never in silence.

**Tried again.** The test fails on the unfixed code, and `stratum train` resumes a run that the unfixed code began. But Python refused that run, and `to_pyg()` said that it had trained another module. Now such a run is known by its signature, and traced as it began, so one that diverged needs a new folder. PyG's GCN, GAT, GEN, SG, APPNP and GIN layers keep their operations.
