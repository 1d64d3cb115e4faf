# The areas of links depended on the vertices' order, and on `eval_negatives`

**Found by** the study of scores against independent computations (heads), and the testing of models (tails).

**How it showed.** The same embeddings had a ROC-AUC of 0.685 or 0.774, by whether import had ordered the vertices. With `eval_negatives = 1` it was 0.905 for 0.539.

**Cause.** A rival's head came from its pair's tile, which import fills with one community. Its tail came from the sample that answers are ranked in.

**Fix.** The replicas count the held-out pairs by split, type and kinds. As many draws are dealt to the heads in a shuffled order of their ranks. Those that hit a true pair are counted and dealt out again, for up to 32 rounds (`model/src/links/rivals.rs`).
The scores are then the same to the bit in any order. Tails come from a sample whose size follows the held-out pairs, from 1,000 to 20,000.

| considered, and not built | why not |
|---|---|
| One round, with more draws to make up for the true pairs | The number of rivals is then random. That bounds no node's keys, and a rare type with no rival has an average precision of 1. |
| A head draws again by itself | A head that lacks few pairs would have as many rivals as one that lacks all. |
| Tails fetched from all vertices | No node knows where a rank of a kind lies. A sample of 20,000 adds a standard error of at most 0.002 to a ROC-AUC near a half. |

**Test.** `tests/oracle/test_rivals.py`, the first two.

**Cost.** Each round reads a node's pairs twice and takes four small all-to-alls. A sparse graph has two or three rounds. A tile's pairs are no longer sorted. A job with a low `eval_negatives` may hold and send a larger pool. With a small kind, a node is budgeted for all rivals' keys. No weight changes.
