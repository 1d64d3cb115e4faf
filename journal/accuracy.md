# Is it the right mathematics?

Every plan gives the reference's bits, which says nothing about whether the reference is right. Worse, neighbours
are summed on an integer grid of 25 bits under each destination's largest term, and that could lose accuracy in
silence. So `tests/oracle` holds `stratum reference` to PyTorch Geometric in float64, from outside.

## Getting a gradient out

The product exports weights, not gradients. A debugging command would have tested a path that training does not
take. Instead the tests take one step of SGD at a rate of 2^60: the old weight vanishes in the rounding, and the
export is the gradient times a power of two, exactly. At an ordinary rate, the weight's own rounding would hide it.

For dropout and batches the tests redo Stratum's random draws in numpy (`draws.py`) and hand them to torch, so those
runs are compared entry by entry too, with staleness, and not just statistically.

## What was measured

`benchmarks/accuracy.py` prints every row; these are each group's worst. *Weights* is the largest difference from
float64 after 5 epochs of SGD, where 1e-5 is allowed. *Gradient* is one layer's relative error against float64.
*Ratio* is Stratum's error over that of PyG in float32, in the layer where that is worst. The tests allow 4, and count
PyG's error as at least 2.4e-7.

| | weights | gradient | PyG float32 | ratio |
|---|---|---|---|---|
| gcn, sage, gcnii (6 x 37): undirected | 5.7e-8 | 2.4e-7 | 2.4e-7 | 1.21 |
| directed, with repeats, loops, isolated vertices | 5.7e-8 | 3.0e-7 | 2.9e-7 | 1.09 |
| a hub of 6,000 | 7.0e-8 | 5.0e-7 | 1.3e-6 | 0.97 |
| 3 labels in 3,000 | 5.2e-8 | 4.5e-7 | 3.4e-7 | 1.56 |
| features spread over 13 orders of magnitude | 5.2e-8 | 2.0e-7 | 2.7e-7 | 1.01 |
| multi-label | 6.3e-8 | 1.8e-7 | 3.0e-7 | 0.90 |
| Cora (gcn and sage 4 x 64, gcnii 32 x 64) | 9.8e-7 | 1.0e-6 | 1.5e-6 | 1.78 |
| Pubmed | 3.5e-8 | 1.8e-6 | 1.5e-6 | 2.90 |
| the protein graph | 3.4e-8 | 7.6e-7 | 6.3e-7 | 1.26 |
| GIN (3 x 21, as are all below) | 4.0e-8 | 8.6e-8 | 2.8e-7 | 0.84 |
| DeeperGCN, with mean and max | 2.4e-7 | 1.6e-7 | 3.3e-7 | 0.93 |
| R-GCN | 6.1e-8 | 1.7e-7 | 2.2e-7 | 0.76 |
| GAT | 1.4e-7 | 1.8e-7 | 6.2e-7 | 0.95 |
| GAT with scores in the hundreds | 8.1e-7 | 3.5e-5 | 5.3e-5 | 0.87 |
| max | 3.4e-8 | 7.6e-7 | 5.4e-7 | 1.40 |
| edge weights over 6 orders of magnitude | 4.8e-8 | 1.9e-7 | 2.7e-7 | 0.80 |

The integer sums are as good as float32, and better at hubs, where PyG's running sum rounds thousands of times.

All rows were measured again at 5ae1bea, and each group's worst was the same. At 35e8be3, so were
the weights; PyG's float32 errors moved a little, and the worst ratio was 2.88. The margin under the README's 1e-6 is
thin only for SAGE on Cora, at 9.8e-7, and for the GAT with huge scores.

## The one large error was not ours

GIN on the directed graph had a gradient error of 7.9e-3, and weights 9.0e-6 off: only just inside the limit. PyG's
float32 had the same 7.9e-3. One input of a ReLU is 1.3e-8 in float64, in a matrix that reaches 60, and both float32
programs put it on the other side of zero. No float32 trainer can avoid that, and the test would have passed or failed
by the processor that torch ran on. So GIN's test uses the undirected graph in that one's place (and the same
directed edges under other features). Anyone comparing longer runs with float64 will meet such a kink in the end.

## Published accuracy

`examples/published_accuracy.py`, on the default local cluster, seeds 0 to 4, at the epoch of least validation loss:

| | seeds | mean | published |
|---|---|---|---|
| Cora, 64 x 64 | 85.0, 85.5, 84.1, 85.8, 85.1 | 85.1 | 85.5 |
| Pubmed, 16 x 256 | 78.5, 79.8, 80.2, 79.5, 79.6 | 79.5 | 80.2 |

These are the paper's settings and the first five seeds; nothing was tuned. `examples/proteins.py` reaches a test
ROC-AUC of 0.676 with the first settings tried (0.686 before it was a torch module, from other first weights); there is no published figure for that split.

## ROC-AUC without sorting

This was later [replaced by a sort](curves.md), as it was wrong for scores that barely differ.

The exact area needs every score in one place, which no node has room for. Histograms add in any order. These are
the errors of the worst of the protein graph's labels against scikit-learn, for a trained model's test scores, and
for the same scores lowered by 6, as a rare label's are:

| bins | even in probability | lowered | even in asinh(log-odds) | lowered |
|---|---|---|---|---|
| 128 | 2.1e-2 | 0.40 | 2.6e-2 | 0.11 |
| 512 | 7.6e-3 | 0.36 | 6.8e-3 | 2.1e-2 |
| **2,048** | 2.4e-3 | 0.28 | **2.4e-3** | **4.7e-3** |
| 8,192 | 4.9e-4 | 0.11 | 4.8e-4 | 2.4e-3 |

Bins of probability, the usual choice, are useless for rare labels. With 2,048 in asinh the mean over labels, which
is what a run reports, was 0.68577 against the exact 0.68581, for 140 kB a label in each thread.
