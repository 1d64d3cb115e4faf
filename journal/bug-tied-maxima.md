# K8: Tied maxima and repeated weighted loops (partly open)

**How it showed.** Weights were 4e-4 and 1e-3 from PyG's after five epochs.

**Cause.** A maximum's gradient goes to one named winner. Of several loops, PyG keeps whichever `index_put` writes last,
which torch leaves undefined.

**Fix.** If the check against torch finds other gradients, the maximum is traced again with its gradient shared by a
softmax whose scores are scaled by 2^64, and that is kept if it agrees. Sharing always would more than triple the
traffic of every maximum. No score can hold a product of an edge's weight and a row, so a weighted maximum is shared by a
formula that compares each message with it, unless loops are added or the edges reversed. Neither is used in int8; ties outside the piece are not seen. Loops are open: a dataset does not keep the source's
order of edges. Edge dropout's masks and `checkpoint`'s second update of BatchNorm stay as the documents give them.

**Test.** `tests/oracle/test_meanings.py::test_neighbours_that_tie_for_a_maximum_share_its_gradient`, seen to fail
without the fix.

**Cost.** Two more exchanges each way where ties matter. The open cases have tests that are expected to fail.

**Tried again.** The check never saw weighted ties, since its shaking parted equal weights and so explained the difference
away. It now shakes equal weights alike. `test_neighbours_that_tie_for_a_weighted_maximum_share_its_gradient` was expected
to fail, and passes. The loops had no new attempt.
