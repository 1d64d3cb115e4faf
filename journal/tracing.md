# Tracing the user's own torch module

**Decision.** A model is a `torch.nn.Module`. It is run on stand-in tensors under torch's dispatcher, and each ATen operator
is translated as it is called. There is no list of layers: PyG's own code for a layer is what gets traced. `stratum.nn` is
gone; 346627f is the last commit that has it.

The 53 modules that the tests then had and the 16 networks of `examples/pyg_models.py`, given to each of torch's ways to trace:

| way | captured, of 69 | what is left to do afterwards |
|---|---|---|
| `torch.fx.symbolic_trace`, as it comes | 4 | make every PyG layer a leaf, and write each one's mathematics again |
| `torch.export`, in one mode | 67 | translate the same ATen operators, and trace again for `eval()` |
| **a `TorchDispatchMode`** | **69** | nothing: all 69 were translated, in both modes |

Only the capture was tried for the first two. Leaves would have meant a second copy of every layer and option, which a
subclass or a new PyG would silently leave behind. For instance `GCNConv(improved=True)` ignores `improved` without edge
weights, and `APPNP` compounds its dropout from hop to hop. Tracing got the first right and refused the second without our
knowing of either. `torch.export` failed on `RGCNConv`, which reads a count, and on a `forward` that takes a `Data`. It is
built on the same dispatcher, and using that directly keeps the user's stack alive for the error message.

## The problem

Every model had to be written in `stratum.nn`, inside a frame of equal layers, and again in torch to be exported. The
[earlier page](custom-layers.md) had dismissed tracing because PyG gathers a row for every edge, which "would have to be
matched back into aggregations, pattern by pattern". That guess was wrong. No patterns are needed if an edge's row is kept
as a formula, `Σ f(u) g(v) [weight] [attention]`, which is closed under nearly all that layers do. `TAGConv`, `ARMAConv`,
`MixHopConv`, `LEConv` and PyG's softmax, power-mean and variance aggregations worked without a line of their own.

A vertex's row is likewise only an array of column numbers, so views, transposes and stacks record nothing.

A traced model costs what the built-in one does. Four layers of 128 on the stand-in at a twentieth, 4 partitions, 5 epochs,
from `benchmarks/traced_models.py`. The host was overloaded, so CPU seconds are given in place of an epoch's time.

| model | MB moved an epoch | peak MB | CPU seconds |
|---|---|---|---|
| built-in GCNII, and PyG's traced | 291, 281 | 101, 100 | 16, 17 |
| built-in SAGE, and PyG's traced | 191, 198 | 143, 143 | 25, 24 |
| SAGE with GELU | 291 | 147 | 30 |
| SAGE with LayerNorm | 184 | 166 | 23 |
| SAGE with BatchNorm | 226 | 196 | 27 |
| GAT, 4 heads | 806 | 202 | 113 |
| DeeperGCN with a maximum | 516 | 345 | 49 |
| DeeperGCN with its softmax | 2,831 | 484 | 167 |

Tracing GCNII 48 x 256 at the sizes of 400M vertices and 12B edges took 4.4 CPU seconds, and 400 layers of SAGE took 61.

## Not being silently wrong

A trace is one call that stands for all. So the module is called nine times, and refused if the calls disagree: twice in
training and then in evaluation, afresh in evaluation, in both modes on a graph of another size, in evaluation with and without `no_grad`, and once for its signature.
That catches counters, cached results, state that training leaves for evaluation, and `x / x.size(0)`. Python's and numpy's
generators are watched. A refusal is a `BaseException`, so that the model's own `try` cannot take another path.

One wrong guess: a part that was set to `eval()` inside a training model at first stayed so, for frozen norms. But wrapping
`run.to_pyg()`, which comes back evaluating, in a new module would then have turned its dropout off in silence. Now
`train()` is called as in any loop, with a warning.

300 random programs of views, reductions, norms and messages were held to torch in float64, and 40 to the reference's bits on
up to four stages. They found two needless refusals and no wrong number. A few run with the tests.

Seven constructs still differed in silence. Three had one cause: the trace knew which parameters a gradient *flows* to, and torch
goes by which ones autograd *connects*, even by a gradient of zeros. Each stand-in now carries that set. It answers `requires_grad`,
decides which parameters are decayed, and shows when clipping would count one that the optimizer lacks. It also caught a case that
nobody had listed, a parameter whose columns are all sliced away. The size of a choice of edges is made up, so it is now a kind of `int` that
may go into a shape and refuses to be compared.

Every test had used a graph of 400 vertices. On one of 6,400, `JumpingKnowledge("lstm")` was refused, because a first state of zeros was
multiplied row by row. Each tested model is now also traced at 400 million vertices, and must give the same operations.

## Norms without new kernels

LayerNorm and BatchNorm are composed of entry-wise operations and one new one, the mean over all vertices, which is its own
transpose. That gave PairNorm, GraphNorm and PyG's whole-graph LayerNorm too. Composing had been dear, since every piece was
stashed. Now the compiler remakes whatever follows entry by entry from the other stashed values. Planned peak MB of a node,
keeping everything, on the stand-in at a tenth:

| | SAGE | GELU | LayerNorm | BatchNorm | DeeperGCN, maximum |
|---|---|---|---|---|---|
| every piece stashed | 296 | 372 | 485 | 578 | 1,171 |
| remade | 296 | 304 | 341 | 365 | 694 |

A mean has a binned block for each column, since variances side by side may be 10^15 apart. A running statistic is a parameter
whose "gradient" is the batch's mean, so saving, staleness and recovery needed nothing new. At first BatchNorm sent its sums
the slow way, with a scale for each column (1,212 MB planned, against 782 now).

## Softmax over neighbours

PyG takes away each destination's maximum. Doing the same makes every column a head of attention. The rival drops the shift
and takes two plain sums. With nothing else in a layer but LayerNorm:

| | MB moved | CPU seconds | when a score passes 88 |
|---|---|---|---|
| **shifted, as PyG writes it** | 2,623 | 143 | right |
| two plain sums | 1,066 | 56 | diverges |

The shifted form stays, because the model must work wherever it works in PyG. The other is an ordinary `MessagePassing`
for whoever wants it, and both are tested. Both took 2.3 to 2.4 times as long until their inner loops were vectorised.

## Shared weights and stages

The tracer offers the planner a cut between any two rounds of exchanges, where the fewest columns cross. All uses of a
parameter fall in one such layer. Copies of a weight on several stages would lift that, but their gradients would have to meet
before any stage could step. That was not built, so a model that ties all its layers has one stage of them, and can only
keep or spill their activations together.

## PyG's examples on Cora

Test accuracy at the best validation accuracy in 200 epochs, over 3 seeds, from the same first weights. Dropout's masks differ.
The two networks without dropout, `sgc` and `ppi`, agree to the digit. Of the other 14, Stratum is lower on 10, by 0.3 points
on average over all 14. All share the same three seeds of masks, and no more seeds were run to tell whether that is chance.

| example | Stratum | PyG |
|---|---|---|
| `gcn` | 82.2 ± 0.5 | 82.3 ± 0.7 |
| `gat` | 82.9 ± 0.4 | 82.7 ± 0.5 |
| `gcn2_cora` | 82.7 ± 0.6 | 83.6 ± 0.8 |
| `citation/appnp` | 83.1 ± 1.0 | 83.1 ± 0.6 |
| `sgc` | 77.9 ± 0.8 | 77.9 ± 0.8 |
| `tagcn` | 81.5 ± 0.3 | 82.4 ± 0.9 |
| `arma` | 78.4 ± 0.3 | 78.8 ± 1.0 |
| `reddit` | 79.8 ± 0.1 | 80.0 ± 0.4 |
| `dir_gnn` | 78.6 ± 0.6 | 79.3 ± 0.4 |
| `graph_saint` | 77.4 ± 0.3 | 77.9 ± 0.6 |
| `pmlp` | 74.4 ± 0.8 | 74.4 ± 0.4 |
| `ppi` | 78.0 ± 0.8 | 78.0 ± 0.8 |
| `mixhop` | 80.6 ± 0.0 | 81.1 ± 0.9 |
| `correct_and_smooth` | 50.6 ± 1.1 | 50.9 ± 0.7 |
| `ogbn_proteins_deepgcn` | 71.5 ± 1.1 | 74.1 ± 2.1 |
| `cluster_gcn_ppi` | 72.3 ± 1.5 | 69.7 ± 3.1 |
