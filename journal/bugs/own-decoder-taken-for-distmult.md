# A layer called `decoder` was taken for DistMult's rows

**Found by** the testing of models and links.

**How it showed.** `score_pairs` had a ROC-AUC of 0.19 for torch's 0.95, and no partner was right. Training was right.

**Cause.** `predict` multiplied each head by any exported `decoder.weight`.

**Fix.** It goes by the model's decoder.

**Test.** `tests/oracle/test_true_scores.py::test_a_tail_gets_its_best_heads_from_a_layer_that_is_called_decoder`.
