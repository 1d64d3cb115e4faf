# Scores and embeddings were invented

**Found by** the testing of tracing, and the later testing of models.

**How it showed.** Pairs that were written the other way round all got one score. `embeddings=True` gave the logits after a `HeteroLinear` or a skip from the features, and one constant row for an unlabelled kind.

**Cause.** The engine computes each kind's formula for all vertices, and nothing asked for which it holds. The last product was taken for the head even if it read only data.

**Fix.** `score_pairs` refuses kinds that the module has no rows for. `embeddings.py` passes over products of data alone, and zeroes the rows of other vertices.

**Left.** A stored run keeps the operations that it began with (`editions.py`), and so its embeddings.

**Test.** `tests/oracle/test_kinds_arguments.py`. `tests/oracle/test_trained_answers.py`.
