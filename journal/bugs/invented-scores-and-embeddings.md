# Scores and embeddings were invented

**Found by** the testing of tracing, and the later testing of models.

**How it showed.** Pairs that were written the other way round all got one score. `embeddings=True` gave the logits after a `HeteroLinear` or a skip from the features, and one constant row for an unlabelled kind.

**Cause.** The engine computes each kind's formula for all vertices, and nothing asked for which it holds. The last product was taken for the head even if it read only data.

**Fix.** `score_pairs` refuses kinds that the module has no rows for. `embeddings.py` passes over products of data alone, and zeroes the rows of other vertices.

**Left.** A stored run keeps the operations that it began with (`editions.py`), and so its embeddings.

**Test.** `tests/oracle/test_kinds_arguments.py`. `tests/oracle/test_trained_answers.py`.

## Skips from hidden layers, gates, and logarithms

**Found by** trying what the testing of models had suspected. A last LayerNorm turned out to be right.

**How it showed.** For `head(h) + skip(early)` the embeddings were `early`, and `h` if the sum was written the other way round. For `TransformerConv(beta=True)` they were its gate's input.
A decoder that ended in `logsigmoid` or `log_softmax` trained as if that were a logit, so no pair could pass one half.

**Cause.** The head was the product that was traced last. The search for probabilities looked for their logarithms only in labels' outputs.

**Fix.** A last product is passed over if its rows also lead through a matrix to another product beside it, or if it makes one column of a wider output. Those decoders are refused unless the job has a `loss`.

**Tests.** `test_what_follows_the_head_does_not_choose_the_embeddings` and `test_a_decoder_gets_no_second_sigmoid`, seen to fail without the fix.

The testing of that fix found that it took the root's matrix of `SAGEConv(project=True)` for a skip. Products of one message-passing layer no longer count as skips of each other.

## That refusal stranded stored runs

**Found by** reading the fix, and then shown with a run that f70ca5ab saved.

**How it showed.** Python refused to resume a run whose decoder ends in `logsigmoid` or `-softplus`, and to go on from it, though that release's manual said that such a score is a logit. So it did for probabilities of classes with `roc_auc`.

**Cause.** Every `train` traces the module again, and the refusal did not ask whether the run had begun.

**Fix.** A job that resumes or goes on from a run is warned, and is still held against torch. Its operations and bits are those that it began with.

**Test.** `test_but_a_run_that_began_with_one_resumes_and_goes_on`, seen to fail without the fix, and `test_areas_take_no_second_softmax`. Runs of f70ca5ab itself resumed and went on to that release's bits.

**Cost.** New runs with such decoders are refused, and a stored run gets corrected embeddings only by going on in a new one.
