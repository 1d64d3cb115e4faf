# C4: Given `adj_t`, a layer's own `message` was called

**How it showed.** A subclass of `SAGEConv` trained as another model than in PyG.

**Cause.** PyG multiplies by the matrix and skips `message`, `aggregate` and their hooks. The tracer gave the layer
`edge_index`.

**Fix.** For such a call the layer passes messages with the steps of the class that defines `message_and_aggregate`. A
warning says that the user's step is skipped, in PyG too.

**Test.** `tests/oracle/test_meanings.py::test_given_a_matrix_a_layer_skips_the_steps_that_pyg_skips`, seen to fail
without the fix.

**Cost.** A layer that also overrides `propagate` is refused.

**Attacked.** Sixteen more layers, with hooks, methods of the instance and other aggregations, trained as in PyG or were refused.
