# C20: GAT on large features trained on rounding error

**How it showed.** With features of 1e5, the gradient of GAT's first matrix was far from torch's, and Adam made whole steps of the difference
(`tracing/attention_large_features.py`).

**Cause.** Where one neighbour has all of a softmax's weight, the gradient of the scores is zero. torch subtracts edge by edge, and gets exactly that.
Stratum sums the numerator's share and the denominator's apart, and their rounding error was left over, to be multiplied by the large features.

**Fix.** The tape keeps the size of the products that went into a score's gradient, and makes a total that is within their rounding error zero
(`unless_cancelled` in `model/src/tape.rs`). Subtracting edge by edge would need both ends' rows in one place, which promises rule out.

**What failed.** One threshold for all heads. At 2⁻¹⁹ of the products, a softmax with one column to a head (`deeper_gcn_sharp`) lost real gradient, and was 5.5 times as far
from float64 as torch. At a quarter of that, GAT kept some error. The threshold now follows the head's width. Taking the size from the summed gradient failed too,
where its rows cancel, so their sizes are summed apart.

**Test.** `test_a_saturated_softmax_passes_no_rounding_error_back` in `tests/oracle/test_magnitudes.py`.

**Cost.** Models with attention can get other bits. A GAT layer's gradient has a few more row-wise operations, and one more exchange, of one number for each head.

**Tried again.** GAT with 1, 4 and 16 heads and `GENConv`, on features from 30 to 1e8, with SGD, Adam and dropout. Heads of one column were still wrong: from 1e5 on, `GENConv`'s gradient was ten times
as far from float64 as torch's, and the check against torch refused it and GAT with 16 heads. A source's threshold follows all of its edges, so the saturated ones hid the real gradient of the others. The tape now finds
each softmax (`model/src/softmax.rs`), and takes the heads whose denominator is exactly 1 out of the scores' gradient before it is summed. The threshold stays for repeated edges: without it GAT was still 1% off at 1e6.
With both, 36 of 37 such gradients were within about four times torch's own error. One, of one head at 1e5, was 5e-4 off where torch's was 2e-5, and we did not find why.
It costs a softmax of slope 1 one more exchange. The test is `test_nor_does_one_with_a_column_to_each_head`, whose GAT was seen to fail without the fix, and whose `GENConv` was not.

**What was left.** Of 32 more GATs of one head, on features from 1e4 to 3e5, one was 13 to 16 times as far from float64 as torch, and in a dozen torch was over ten times as far as Stratum.
That looks like the luck of rounding, which we did not prove. The case at 5e-4 was not found again. The new one is `test_a_softmax_that_is_nearly_saturated_keeps_five_digits`.

**Its cause.** It is no luck. With the features' columns in 40 other orders torch was at most 1.4e-5 off, and Stratum in ten orders always 6e-5 to 8e-5. The threshold zeroes a winner's real gradient while that is under about
11 roundings. We tried others:

| features, seed | torch | as it is | half | a quarter | a tenth | none |
|---|---|---|---|---|---|---|
| 1e4, 1 | 6e-6 | 8e-5 | 7e-5 | 2e-5 | 2e-5 | 3e-5 |
| 1e4, 2 | 1e-5 | 9e-6 | 9e-6 | 9e-6 | 2e-5 | 2e-4 |
| 1e5, 0 | 1e-7 | 6e-8 | 6e-8 | 6e-8 | 6e-4 | 5e-4 |
| 1e7, 0 | 1e-2 | 6e-8 | 6e-8 | 6e-8 | 2e-2 | 4e-2 |

None reaches five digits, and a quarter is too near the cliff to be worth other bits for every model with attention. A real fix would give the winner minus the sum of the losers' gradients. That takes sums
that leave the winner out, and about two more exchanges in every layer of attention.

**The fix.** `differentiate_softmax` in `model/src/tape.rs` does that. A maximum over neighbours names each head's winner, attention's sums leave its edges out, and they are sent minus the losers' total.
The threshold now sees only the losers' products. Heads of one column, as `GENConv`'s, keep their way and their bits.

Naming the winner by its vertex left 1.1e-5, and we wrongly blamed the scores' rounding, which makes 1e-7 there. After a saturated layer many vertices have the very same row, so they tie,
and the one that counted as a loser brought the old cancellation back. So a source is named by a hash of what it brings (`Op::Digest`), and all edges of weight 1 with the winner's hash share its gradient.
Two unlike rows are taken for one only if their scores are equal and 31 bits of their hashes too.

| a matrix's error, as least, median and most of 20 orders of the columns | torch | before | now |
|---|---|---|---|
| features of 1e4, seed 1 | 6e-6, 8e-6, 2e-5 | 7e-5, 8e-5, 9e-5 | 8e-8, 1e-7, 2e-7 |

Of 96 GATs, with 1 or 4 heads on features from 1 to 1e7, three are over 1.8 times as far from float64 as torch, at most 10 times. That is luck: over 20 orders of the columns their medians were
0.9, 1.0 and 1.8 times torch's, with ranges that overlap, and the fix does not move them. (Those orders were measured with winners named by vertex.) Both can be 1e-3 off on such features.

**Tests.** `test_a_softmax_that_is_nearly_saturated_keeps_five_digits`, which was expected to fail, passes as it was. `tests/oracle/test_winners.py` has ties, mirrors, and the refusal of an earlier run.
That refusal has a key of its own, since a large model's arithmetic is tried on a stand-in that has no attention.

**Cost.** Other bits for GAT. A layer's gradient takes 4 exchanges of the row and 7 of scalars, where it took 3 and 3. For 3 x 128 with 4 heads, on 20,000 vertices
and two nodes, that is 37% more bytes between them and 2.5% more planned memory. An epoch took about 1.3 times as long, on a host too busy to time it well.

**Tried again.** Nothing broke. 27 models, among them reversed flow, 300 heads, a hub of equal rows, dropout and one softmax used twice, had gradients within about 4 times torch's error, and the reference's bits on a cluster.
int8 and spilled or recomputed stashes gave those bits too. None of 5,000 bits flipped in a softmax's buffers passed unseen. Earlier GAT runs are refused on resuming, and still export and predict; those with heads of one column resume.
`test_winners.py` fails if the hashes are not compared, or if winners do not share. No collision of hashes was forced: it would give both edges the mean of their scores' gradients.
