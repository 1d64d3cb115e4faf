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

Scores are of one seed. Times are from `benchmarks/links.py`, in three turns on a quiet host of 32 cores, unless they say otherwise.

| | result |
|---|---|
| Decagon from tables, `examples/side_effects.py`, 2 nodes | mean test ROC-AUC 0.895 and average precision 0.866, both exact |
| FB15k-237, `examples/knowledge_graph.py`, one graph layer, 2 nodes | filtered test MRR 0.309 |
| that job's epoch on two threads, and the same model and loss in PyG as it comes | 6.3 to 6.7 s, and 26.9 to 28.4 s |
| the stand-in at a tenth, a tenth of its edges as pairs, GCNII 32 x 256 as 11 x 4 | 12.3, 11.6 and 11.6 s, against 11.8, 11.9 and 10.8 s for vertices: 0.97 to 1.08 times, with 1% more bytes |
| the same at full size on 44 nodes of 2 GB, planned only | it fits as 11 x 4 and keeps every layer; 84 s are predicted, against 80 s for vertices |
| at full size with one layer, as 11 x 1 on a crowded host, twice | pairs add 18 to 22 processor seconds, about 4 s on the clock, and 3.2 GB an epoch |

The last row is the decoder's whole cost, which does not grow with depth. An earlier run of the two jobs, one after the other on
a crowded host, had given 92 processor seconds against 55. That was the host's load, as we guessed.

On FB15k-237 regularisation decided the score. The first graph layer that we tried had too little of it, and we wrongly blamed the layer. Settings were chosen by
validation MRR.

| model | dropout | weight decay | epochs of 8 batches | validation MRR | test MRR |
|---|---|---|---|---|---|
| GCNII with one layer, width 256, reference | 0.2 | 0 | 60 | 0.267 | 0.266 |
| embeddings alone, width 256, reference | 0.5 | 0.3 | 50 | 0.3045 | 0.2999 |
| the same, 2 nodes | 0.5 | 0.3 | 75 | 0.3125 | 0.3055 |
| the same at width 192 with reciprocal types, 2 nodes | 0.5 | 0.5 | 40 | 0.291 | 0.285 |
| embeddings plus CompGCN with symmetric scaling, a matrix and tanh, 2 nodes | 0.5 | 0.3 | 75 | 0.3037 | 0.3002 |
| **embeddings plus the sum of CompGCN's messages over the degree and 20, 2 nodes** | 0.5 | 0.3 | 75 | **0.3174** | **0.3108** |

The example is the last row with other first weights. The 20 is the only value that was tried. It is meant to keep a vertex with few
neighbours from looking its training pairs up among its edges.

We guessed that reciprocal types would add several points, as they do in published work, and built them for that. In the
one run that finished they did not, though its validation loss was the lowest.

## What is not built

- Pairs are kept out of the messages once, at import, and not batch by batch.
- A tile is one thread's work. Decagon's 645 drugs lie in a few tiles, so its decoder uses few threads.
