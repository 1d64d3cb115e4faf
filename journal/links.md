# Each vertex gathers the gradient of its own pairs, against a softmax over shared negatives

A pair is stored at both of its ends. A tile's owner fetches its vertices' partners' embeddings, and works out their whole
gradient in the order of the dataset. The negatives are a pool that all of a batch's pairs share, and the default loss is a
softmax over it. [docs/links.md](../docs/links.md) has the result.

The loss was decided in torch, by DistMult on plain embeddings of width 128 on FB15k-237: 1,024 negatives, 1,152 steps, one
seed, and filtered MRR on an eighth of the validation pairs. `s` is a pair's score and `n` the negatives'.

| loss of one end | needs anything of the partner's query? | MRR |
|---|---|---|
| `softplus(-s) + mean(softplus(n))` | no | 0.210 |
| `softplus(-s) + softplus(logmeanexp(n))` | no | 0.239 |
| `softplus(-s) + softplus(logsumexp(n))` | no | 0.270 |
| **`softplus(logsumexp(n) - s)`** | **its `logsumexp`** | **0.285** |

We had hoped for one of the first three, since a vertex can then finish its gradient from embeddings alone. The softmax won,
so every query's `logsumexp` is worked out first and travels with the embedding. That is one more product, and a column for
each type and kind. The first loss stays for ROC-AUC, where scores must compare between vertices.

## Why both ends

Scoring a pair once and sending the tail its gradient would make that a sum across partitions, with grids, integers and
counts for the planner. Scoring it twice costs one more dot product, and leaves nothing to sum but the pool's gradient.
Rows are fetched in rounds through a buffer whose size follows from the dataset, so the planner counts nothing. The other
way was not built.

## What was measured

All runs were on one crowded host, with one seed.

| | result |
|---|---|
| Decagon from tables, `examples/side_effects.py`, 2 nodes | mean test ROC-AUC 0.895 |
| FB15k-237, the job of `examples/knowledge_graph.py`, 2 nodes | filtered test MRR 0.306, with no graph layer |
| the stand-in with a tenth of its edges as pairs, GCNII 32 x 256 on 44 nodes of 2 GB, planned only | it fits as 11 x 4 with two layers not kept, and 63.7 s are predicted against 59.9 s for vertices |
| the same at a twentieth on 4 nodes, both jobs side by side for two epochs | 178 processor seconds against 172, which is 1.04 times |
| the same one after the other (`benchmarks/links.py vertices`), while the host's load changed | 92 an epoch against 55; we take this for the load, and have no quiet run to prove it |

On FB15k-237 regularisation decided the score, and the one graph layer that we trained to the end, with less of it, did worse. Settings were chosen by
validation MRR.

| model | dropout | weight decay | epochs of 8 batches | validation MRR | test MRR |
|---|---|---|---|---|---|
| GCNII with one layer, width 256, reference | 0.2 | 0 | 60 | 0.267 | 0.266 |
| embeddings alone, width 256, reference | 0.5 | 0.3 | 50 | 0.3045 | 0.2999 |
| the same, 2 nodes | 0.5 | 0.3 | 75 | 0.3125 | 0.3055 |
| the same at width 192 with reciprocal types, 2 nodes | 0.5 | 0.5 | 40 | 0.291 | 0.285 |

We guessed that reciprocal types would add several points, as they do in published work, and built them for that. In the
one run that finished they did not, though its validation loss was the lowest. CompGCN was not trained to the end.

## What is not built

- Learned embeddings are an ordinary parameter, so every node of the first stage holds the whole table and all replicas add
  up its gradient. Splitting it by tile needs a shard from each partition, where a checkpoint now has one from each stage.
- Pairs are kept out of the messages once, at import, and not batch by batch.
- A tile is one thread's work. Decagon's 645 drugs lie in a few tiles, so its decoder uses few threads.
