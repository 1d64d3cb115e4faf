# A loss of pairs with k terms got k times its gradient

**Found by** the testing of models and links.

**How it showed.** Under cross-entropy over two columns, the logged loss was right and SGD's step twice torch's.

**Cause.** Only the value was divided by the number of terms.

**Fix.** So is the gradient.

**Test.** `tests/oracle/test_true_scores.py::test_a_loss_of_pairs_steps_alike_however_many_terms_it_has`.

**Cost.** Such runs change their bits. A trial of four steps need not show that, so a run records the revised rules that its job uses (`model/src/revisions.rs`). One that lacks a name is refused in place, and goes on with `--from`.
