# With the user's decoder, a vertex of the tails' kind had no partners

**Found by** the testing of models and links.

**How it showed.** `partners` gave an empty list, and no word.

**Cause.** Only the pairs of which a vertex's kind is the head were looked at.

**Fix.** The other kinds are scored as heads.

**Test.** `tests/oracle/test_true_scores.py::test_a_tail_gets_its_best_heads_from_a_layer_that_is_called_decoder`.
