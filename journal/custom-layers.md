# Layers written in Python, maxima and attention

`stratum.nn` has since given way to [tracing torch modules](tracing.md). The maximum and attention are still as told here.

A researcher's own layer must get the same bits, the same memory guarantee and the same planner as a built-in one.

## Recording, not running

A torch process takes 640 MB here before it holds any data, and its sums vary, so Python cannot run on the nodes.
A layer is therefore recorded once, as the JSON of the same operation graph that the built-in models use.

`torch.fx` would have let people pass their PyG modules as they are. But it would make torch compulsory, and PyG's
`propagate` gathers a row for every edge, which is exactly what must not happen; it would have to be matched back
into aggregations, pattern by pattern. It was not built. `stratum.nn` has its own small stand-in for a tensor, on
which everything unknown, torch's functions included, raises an error with the operation's name.

LayerNorm, ELU and the mean are composed in Python. The engine gained only `Concat`, and the operations below.
The price is memory: LayerNorm's pieces are stashed one by one, so a DeeperGCN node that keeps everything peaks at
1,116 MB where SAGE's takes 239. R-GCN's `[relations, in, out]` weight needed nothing: it is a tall matrix applied to
the concatenated means. BatchNorm is refused: exact statistics would need two more all-reduces in every layer.

## Maximum

A partial maximum is a 64-bit key, the value above the winner's name, so partial results combine in any order and
ties fall the same way on every plan. The gradient is a transposed sum in which a term keeps only the columns that
its destination won. Repeated edges would win twice, so a run of them counts once; with edge weights a positive entry
wins by the heaviest of them and a negative one by the lightest, so that gradient is two sums and a gate.

PyG shares a tie's gradient among the tied. That would need a count of the ties, in another exchange. No test
misses it, since the usual ties are zeros that a ReLU's gradient kills anyway.

## Attention

`exp(leaky(a_u + b_v))` does not factor into a part for each end, because the branch depends on both. So each
destination's scalars go to the partitions that sum for it, and a term is weighted where its row lives. The softmax's
shift is `leaky(max a_u + b_v)`, one narrow maximum. The scores' gradient needs `x_u · dy_v` on every edge, which would
move a neighbour's row; summed over either end it factors into one more aggregation (see `tape.rs`).

The first exchange (ba37666) built each edge's whole message twice, once for its exponent and once to add it, with
libm's `expf`. It was simple, and GAT cost 15 times what SAGE does. 894a490 takes exponents from each head's peak,
works on 32 edges at a time with their rows prefetched, and uses a branch-free exponential that vectorises. CPU
seconds for 5 epochs of 4 x 128 on the stand-in at a tenth of its size, on a very busy host:

| | sage | max | GAT, 4 heads |
|---|---|---|---|
| a message for each edge | 23 | 70 | 358 |
| batches | 27 | 52 | 107 |

SAGE's code did not change, so its column is the noise. The profile is now flat. What is left is the count of
exchanges: 8 a layer against 2.

## Against the plan

`benchmarks/custom_layers.py`: the same job on 4 partitions with a thread each, on a quiet machine. The plan's
prediction is in brackets; its prices were not yet fitted to that machine, so only the ratios of its times count.

| layer | seconds an epoch | MB moved | peak MB |
|---|---|---|---|
| built-in sage | 0.58 (1.05) | 936.5 (936.4) | 239 (271) |
| the same, written in Python | 0.60 (1.03) | 936.5 (936.4) | 240 (271) |
| max | 1.38 (2.33) | 1,394 (1,394) | 443 (474) |
| DeeperGCN | 1.84 (2.61) | 1,475 (1,475) | 1,116 (1,148) |
| GAT | 2.50 (4.27) | 1,966 (1,966) | 359 (392) |

## What random models found

The ready-made layers all gave the reference's bits at the first try, which proved less than it seemed: they are all
chains. Random graphs of operations, with values that skip layers or go unused, failed at the 19th seed with a wrong
loss and no error. A stage remakes values that follow cheaply from the dataset instead of receiving them, and a bias
added to a constant counted as one, in a stage that did not hold the bias. After ffed8e9, 200 random models on random
grids agree. Since then `crates/node/tests/same_bits.rs` runs some every time.

A sum's checksum catches a flipped bit in a partial sum. A partial maximum has no such identity, so its checksum follows
each change instead ([silent faults](silent-faults.md)).
