# C27: Wrong embeddings and scores, by how the last step was spelled

**How it showed.** A normalised head gave an earlier layer's rows, and a clamped sigmoid a wrong F1.

**Cause.** Both checks looked for one operation.

**Fix.** `layers.head_input` finds rows that meet a matrix entry by entry. An output is taken for probabilities if its
bounds are within 0 and 1, or if the loss gives it to `binary_cross_entropy`.

**Test.** `tests/oracle/test_meanings.py::test_embeddings_are_what_a_computed_matrix_is_applied_to` and
`::test_probabilities_are_refused_however_they_are_spelled`, seen to fail without the fix.

**Cost.** None.

**Attacked.** A head that is a block of a matrix gave embeddings padded with zeros, and ten other spellings of probabilities passed. Blocks are now joined. Probabilities are known by staying within 0 and 1 on the piece
under five very different sets of weights. The tests are in `tests/oracle/test_last_steps.py`, and fail without the fix.

**Tried again.** Logarithms of probabilities were taken for logits, so that no label was ever predicted. They are known by never rising above 0, under 17 sets of weights, and are refused
(`test_so_are_their_logarithms`, seen to fail without the fix).
