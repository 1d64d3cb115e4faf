# C22: The difference of two positions was multiplied out

**How it showed.** `PointNetConv` on positions near 1e7 had a gradient that was a quarter off (`tracing/relative_positions.py`).

**Cause.** `lin(pos_j - pos_i)` became a sum of `lin(pos_j)` less `lin(pos_i)` times the degree, and the digits cancelled.

**Fix.** The tracer notes a difference of the same data at both ends, and carries it through linear steps (`Difference` in `tracing/messages.py`). It sums the difference first, and
multiplies afterwards. The data is cut into three parts of 8 bits, whose sums are exact for up to 65,536 neighbours. Subtracting the mean position would have passed
the script, and not positions that are strewn along a whole genome.

A maximum of such messages, or a difference times an edge's weight, has no such form. We first left those to the check against torch, which never refused them:
it excuses what a change in the inputs' last digits would explain, and these are the last digits. With positions near 1e7, the weights' change over four epochs was
7% off for a maximum, which is `PointNetConv`'s default, and 20% for a weighted sum. They are now subtracted edge by edge in a formula (`Sum.weighed`, and
`edge_formulas.learned_maximum`). No formula runs against the edges or under learned attention, so those are still multiplied out, and are a known issue.

**Test.** `test_close_positions_are_subtracted_before_they_are_multiplied` and `test_and_before_their_difference_is_weighed` in `tests/oracle/test_magnitudes.py`.
Their maxima and weighted sums were seen to fail without the fix.

**Cost.** Such layers get other bits, and one more exchange, of three times the positions' width.

A maximum or a weighted sum costs a formula, and sends the targets' positions to the sources' machines.

**Tried again.** Means, maxima, weighted and degree-scaled sums, with positions from 0 to 1e7, on 400 and 3,000 vertices. All but the mean were wrong, as told above, and are now as near to float64 as torch is.

**The rest.** Formulas now run against the edges too, and a score keeps an exact form beside the one that is multiplied out. A formula gives its target no gradient, so the derivative in the target's scalars is
summed beside it, and `Op::Mask` repeats attention's dropout. Nothing falls back to multiplying out any more. `tests/oracle/test_differences.py` has GAT with a difference in the score, the message or both, and `PointTransformerConv`, which all fail without the fix.
Such layers now cost formulas, and with a slope other than 1, one more exchange.

**Tried again.** Attention with differences against the edges, with dropout, in float32 and in int8 on uneven features, gave the reference's bits with split hubs and with two stages.
