# K8: Tied maxima and repeated weighted loops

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

**The rest of the ties.** Each set of edges now gives its maximum and the number that tie, and these are shared across sets, so added loops count. Formulas may run against the edges.
int8 shares too. Whether to share no longer depends on the piece's data alone. Under drawn weights, equal values are equal functions of the weights, and either winner gives the same gradient. So ties are shared
if a matrix before the maximum repeats a row or a column, or if a second check differs, on features of zeros and ones, with a shaking that keeps equal numbers equal. That is an argument and a probe, and no proof.
We did not share always: it sends a row of every remote target, so that large jobs with a maximum would no longer fit. With `adj_t` torch itself has one winner, and so have we.

**The loops.** Import finds the vertices whose loops differ in weight, stores the source's last one last, and marks the dataset. On such a dataset `gcn_norm` follows only that loop (`Loops::Last`), in built-in
models too. Other datasets keep their fingerprints and bits. The order of such loops is thus part of a dataset, as it is of torch's result, and
`test_the_same_graph_gives_the_same_dataset_however_it_is_stored` no longer reverses them. An existing one must be imported again, since it has lost the order. A model that takes the mean is refused a new graph with such loops.

**Tests and cost.** `tests/oracle/test_ties.py`, whose cases for each of these fail without the fix. A module with a maximum is checked once more before its job. Import reads the edges once more if a vertex has several weighted loops, and holds about 25 bytes for each such vertex and type.

**Tried again.** Last loops by type, on an undirected graph and in int8, and weighted ties against the edges in int8, gave the reference's bits with split hubs and with two stages. Runs of e483d90 resumed to their own bits, and were refused once their dataset was imported again.

**Ties that no probe shows.** The argument above needs a gradient that is the derivative, and a drawn matrix before the maximum. New runs now share wherever either is lacking: after a `detach`, and where only vectors of weights lead to it.
Those models pay for sharing, and runs of earlier releases keep their operations. `test_rare_ties_share_their_gradient[False]` was expected to fail, and it and the test after it fail without the fix.

Counting ties in training was not built. Neighbours that compute the same tie too, as all zeros after a ReLU do, and a count cannot tell those from the ties that matter.

**Matrices that were set by hand.** `[[1, 0.25]]` repeats no row, and lets the features `[8, 0]` and `[0, 32]` tie. A matrix now counts as drawn only if over half of its numbers differ and have all their digits.
Weights that were once in 16 bits thus share too, rightly, since their columns hold equal numbers. `test_and_those_after_a_matrix_that_was_set_by_hand` fails without the fix.

**Ties by a chance of rounding stay open,** with `test_and_those_by_a_chance_of_rounding` expected to fail. Its features are made from the drawn weights, so nothing but those two rows tells it from any other job.
Only sharing always would mend it, at three times the traffic of every maximum, and `share_ties=True` does that. The harm is that of rounding itself: the two values differ in exact numbers, where one of them
gets the whole gradient, and torch gives ours if the winner's input moves up by its last digit.
