# In int8, a sum's small terms were rounded to nothing, unseen

**Found by** the testing of the engine's numbers against float64.

**How it showed.** With one edge of weight 300 among 29 of weight 1 at each vertex, a GCNII's logits were 34% off, and the guard passed it. Unweighted sums did the same beside one large neighbour.

**Cause.** A term had 8 bits of the largest. Small terms all round towards zero, which adds up to a bias, and the guard looked only at the finished total.

**Fix.** Weighted sums have eight more bits, as attention's had (`Op::has_short_terms`). That changes the bits of rounded jobs on weighted graphs, so it is listed in `model/src/revisions.rs`.
Unweighted sums keep their bits. Every forward term of under four steps is compared with its unrounded self, and the loss counts as harm (`node/src/term_bias.rs`).
More bits for those too would have needed no measure, but no stored int8 run could have resumed.

**Cost.** Partial sums of weighted graphs are up to 8 bits a column longer, and plans bound them as they do float32's. Each unweighted forward sum reads its edges' peaks once more.

**Tests.** `test_weak_edges_outlast_a_strong_one` and `test_small_neighbours_that_a_large_one_drowns_end_the_run` in `tests/test_hidden_harm.py`.
