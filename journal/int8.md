# Training in 8 bits, with the same bits on every plan

**The decision.** A row is rounded to the nearest of 255 steps at its source, and each term of a sum is rounded again, to
its destination's grid. A term has 8 bits below degree 32, one more for each doubling, and 8 more in attention. Totals,
stashes and hand-offs are 8-bit too. Sums that run through many layers stay float32. Gradients' terms
were later [tried with three bits fewer](dithered-gradients.md).

The table is the gradient's relative distance from float32's, in percent, from the same weights after 20 epochs
(`benchmarks/precision.py errors`). Each rival changes one thing. They are at 19fd1e8, chosen by `STRATUM_INT8_RIVALS`.

| | GCNII 32 x 128 | GCNII, directed, 1% labelled | DeeperGCN, 28 layers | GAT | Cora | what it would cost or save |
|---|---|---|---|---|---|---|
| **chosen** | **0.65** | **0.56** | **1.5** | **1.4** | **12** | |
| rounded at the source only (`source`) | 0.52 | 0.45 | 1.5 | 1.4 | 12 | float32's bytes on the wire |
| rounded for each term only (`term`) | 0.74 | 0.52 | 1.4 | 1.3 | 12 | gathers 1 KB rows, not 260 B |
| rows rounded stochastically (`stochastic`) | 0.79 | 0.65 | 1.4 | 2.0 | 6.7 | a random draw an entry |
| 8-bit terms at any degree (`flat`) | 0.71 | 1.6 | 1.6 | 4.6 | 12 | fewer bytes for hubs |
| attention without its 8 more bits (`narrow-attention`) | | | | 3.0 | | |
| `7-bit-terms` | 1.5 | 0.81 | 1.6 | 1.4 | 13 | a bit less on the wire |
| `6-bit-terms` | 3.6 | 1.8 | 1.8 | 1.4 | 21 | two bits less |
| totals not rounded (`wide-totals`) | 0.73 | 0.52 | 1.5 | 1.4 | 12 | a float32 matrix written in each exchange |
| stashes and hand-offs not rounded (`wide-stored`) | 0.60 | 0.41 | 1.2 | 0.97 | 10 | 4 times the stash |
| products in float32 (`wide-products`) | 0.64 | 0.55 | 0.83 | 1.1 | 12 | products 4 times as slow |
| residual sums rounded too (`narrow-residual`) | 1.4 | 0.70 | 2.4 | 1.4 | 11 | one float32 matrix less |

No one kind of value dominates the error, so widening any one buys little. Narrowing does cost: a bit less in the terms,
or rounding the residual sums, doubles GCNII's error. We built no 16-bit type. The `wide-` rivals keep a kind in float32,
which bounds what 16 bits could gain there, and the gain was too small to pay for a third type.

Learning tells these apart far less than gradients do. For GCNII 32 x 128 on 51,000 vertices, one seed, the least validation
loss was 0.3163 in float32, 0.3179 as chosen, 0.3192 stochastically, 0.3203 `flat`, 0.3174 with 6-bit terms and 0.3155 with
the residual rounded. We chose by the gradient and its bias, as other graphs will be less forgiving. Six-bit terms are the
thing to try if links must carry less still; they shrink a hub's embedding by 0.3%, where 8 bits shrink it by nothing that we
could measure. [docs/precision.md](../docs/precision.md) has the chosen design's learning.

## The problem

On separate machines the links are the limit, and a partial sum took 26 bits a value. Rounding a *partial sum* would make the
result depend on the plan. Rounding a row or a term does not, so it can be part of the job's definition.

## One engine

Each operation on the tape has two types: what it takes its first input as, and what its result is rounded to. One function,
in `model/src/precision.rs`, sets them. The compiler inserts a conversion wherever a reader wants the other type, and sizes
slots by `Node::words`. The pool, the seals, spilling, hand-offs and the budget only ever knew words, so they did not change.
The reference converts whole matrices by the same types. The exchange changed in three places: a coarser grid, another
gather, and totals that it rounds itself.

**All readers of a value see the same rounded numbers.** It is tempting to stash a rounded copy and go on forward with the
exact one. Then a layer could no longer be recomputed from the layer below's stash, or the bits would depend on what the plan
keeps.

## A term

A term is `round(entry * multiplier)`, where the multiplier is the row's scale times the edge's factor over the grid's unit.
`vpmulhrsw` does this for 32 columns at once, but rounds ties up, and float instructions round them to even. The multiplier is
therefore cut to 15 bits and made odd. No tie can then occur, the two agree, and the kernel may choose between 16-bit and
32-bit lanes as a list's size suggests, with no effect on the bits.

## Products

A weight's gradient sums over rows, so their scales cannot be taken out of the sum. One operand's scales move into the other,
which is then rounded by columns, 64 rows at a time. Those groups are counted from the tile's first row, so no strip cuts one.

| one core of a busy host, a tile of 256 x 256 x 256, in microseconds | float32 | int8 |
|---|---|---|
| product, AVX-512 VNNI | 206 | 44 |
| weight's gradient | 218 | 59 |
| product, the same core held to AVX2 | 559 | 221 |
| weight's gradient | 624 | 241 |
| rounding the tile's rows, and widening them again | | 4.4 and 2.8 |

`vpmaddubsw` saturates, so the AVX2 kernel moves one operand's sign to the other first, and no entry is -128. No machine that
we had then offered AMX, whose kernel [came later](products-at-the-limit.md).

## Wrong guesses

- **That attention's terms are like any others.** With 8 bits, GAT's least validation loss was 16%, 10% and 17% above
  float32's in three seeds of three. Its embeddings were 0.2% too small and its gradient 1.8%. A softmax leaves most terms far
  under the largest. They rounded to nothing while still counting in the total that divides them. With 8 more bits, on PyG's own
  `GATConv`, the loss is level with float32's over five seeds.
- **That hubs would be the hard case for GCNII.** At full size, `flat` leaves the hubs of a million terms as accurate as the
  chosen design does (0.53% against 0.52%), since their terms are all alike. The extra bits pay where terms are uneven: in the
  gradient of a graph with few labels, and in attention, where `flat` left hubs 6% too small.
- **That stochastic rounding would be the safe choice.** It adds noise everywhere, and wins only on Cora.
- **That rows of 260 bytes, which straddle five cache lines, would gather slower than aligned ones** with their scales apart.
  We measured no difference: about 10 ns an edge within a partition and 23 ns across, either way. Asking for rows 28 edges
  ahead and not 12 took those to 7 and 18, since an edge is now so short.
- **That the check for float32's column scales would also say which sums can be 8-bit.** It kept DeeperGCN's forward sums in
  float32, because of an epsilon added before them. A sum that only feeds an 8-bit product will be rounded anyway. With that
  rule the model's bound on bytes went from 69% of float32's to 31%.

## How near a gradient must be

The test of every traced model's gradient was meant to allow 15%, and was landed with 40% and without `sharp_gat`. On review, 15% on one graph
of 400 vertices was the wrong test. Rounding only each layer's input to 8 bits, in torch's float64, already moves that gradient by up to 33%. And the
error is noise. It falls when the graph is copied, with features that differ by 5%, so that each copy tips other ReLUs:

| copies | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| `gen_edges` | 0.36 | 0.19 | 0.12 | 0.10 |
| `gen` | 0.38 | 0.15 | 0.08 | 0.05 |
| `sage_many` | 0.25 | 0.15 | 0.11 | 0.08 |
| `rgcn_own_update` | 0.25 | 0.10 | 0.06 | 0.04 |

But 40% alone was too weak. We put two faults into the engine, and counted how many of 63 models then failed:

| fault | 40% on one graph | 15% on 16 copies |
|---|---|---|
| rounding down, not to nearest | 1 | 24 |
| rounding values whose small columns are magnified later | 4 | 1 |

We had expected the copies to replace the old test. They average noise away, the harmful kind too, so both now run. `sharp_gat` can meet neither, as
torch's own rounding of its inputs moves its gradient by about its whole size. It is held to four times what that rounding does.

## What we did not understand

On Cora, with dropout 0.6 through 32 layers, int8 has float32's accuracy but a least validation loss 3 to 10% higher in each of
five seeds. Cora is also where the gradient is furthest off, and the one place where stochastic rounding helps it. We guess that
small positive activations are rounded to zero, which tips later ReLUs. We did not train enough seeds of that rival to tell. The cause was
[found later](bugs/int8-loses-small-columns.md): whole columns are lost.
