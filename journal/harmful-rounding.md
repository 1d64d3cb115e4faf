# Harmful rounding ends the run

**Decision.** Every int8 batch measures what each rounding of rows or weights loses, with columns weighed by their gradients (`model/src/rounding.rs`). If the root mean square
of all roundings is over 2%, or one is over 20%, the run ends as on divergence. No weight changes.

The rule had to leave Cora's GCNII 32 x 64 alone, which has 160 roundings. These are the greatest readings in any epoch:

| errors of a sum over neighbours are taken to be | rule | Cora | limit | |
|---|---|---|---|---|
| a twelfth of the step's square, and at most the column's whole `X` | the worst rounding | 42% | 2% | stops it in the first epochs |
| the same | all `E G` over all `X G` | 17% | 2% | stops it |
| the same | the root mean square | 3.8% | 2% | stops three seeds of four |
| **the same for each row, and at most the column's mean square** | **the root mean square, and the worst** | **1.3%, 7.8%** | **2%, 20%** | |

The first three rows are of four seeds and about 740 epochs each. Those forms were never committed.

## The problem

A row has one scale. A column that is 900 times the rest, and that nothing reads, put a module's outputs 98% off, and the run said nothing. So did a few small weights among many large ones.
[Other arithmetics](bug-int8-loses-small-columns.md) mended too little or cost too much, and no fixed width is always right. Counting zeroed entries cannot tell harm from Cora's decayed columns, which nothing needs. The gradient can.

## What sound jobs read

| job | epochs | root mean square: median | greatest | worst rounding |
|---|---|---|---|---|
| GCNII 32 x 64, Cora, seeds 0 to 3 | 1,000 each | 0.8% | 1.3% | 7.8% |
| the same, seed 4 | 324 | 0.7% | 1.3% | 4.0% |
| GCNII 16 x 256, Pubmed | 88 | 0.8% | 1.0% | 1.7% |
| DeeperGCN 28 x 64 | 40 | 0.7% | 0.7% | 1.4% |
| GCNII 16 x 64, directed, 1% labelled | 15 | 0.5% | 0.5% | 0.6% |
| GCNII 48 x 256, the stand-in at a tenth | 3 | 0.4% | 0.4% | 0.7% |

GAT 3 x 128 has nothing to measure, as all before its scores is float32. The other jobs ran on one node, with a build that printed each batch's figures. Only Cora was trained about as long as in [its table](../docs/precision.md#how-well-it-learns).

## What we got wrong

- **One limit for each rounding.** It needs no message between stages, and we built it first. But Cora's worst reads 1.7% in the median epoch and has a long tail. We take that to come from dropout of 0.6, which
  multiplies a few entries by 2.5 in layer after layer. So five numbers now travel with the backward hand-off, and the first stage judges. The limit of 20% is for deep models, whose mean one rounding hardly moves.
- **A floor under the denominator,** at the median column's `X`. It changed nothing, so the tail was in `E`.
- **The errors of sums.** A node never has a sum as floats, so its errors are estimated from its steps. A row with one huge entry has a huge step, and was charged far more than its other entries hold.
  Now rows are counted by their step's exponent, and no entry is charged more than its column's mean square. That alone took the worst reading from 42% to 7.8%.

## Cost

It takes 2.3% of the processor time of GCNII 32 x 256 on the stand-in's tenth, by `perf` on one core with VNNI: 1.4% for adding tiles to the binned sums, and 0.8% for the rows. Each sum has bins of its own, as the columns that matter may
be 10^9 apart. Batches sample rows and not tiles, because tiles are communities, and harm in one would go unseen for 14 batches of 15. The price is that every tile pays for its binned sums.

Whole runs of 8 layers and 2 epochs, each beside a build without the measure on a busy host, took 3.1, 2.7, 2.4 and 2.8% more processor time, for the same weights. Beside 075f0b3's
build, which was not compiled incrementally as those were, three took 2.7, 5.2 and 5.3% more. As other work gets faster this share will grow, and `binned::add_apart`, which is scalar, is the place to start.

A prediction has no gradient. It first runs a training batch, with random numbers for the loss's gradient, which needs no labels and no memory beyond the plan's. We did not build the other ways. Predicting in float32 would change every plan's
memory and every score, and a gradient guessed from the next weights cannot see past one layer.

## Layers that no gradient reaches

The first version left frozen layers, and those behind a `detach`, rounded and unmeasured, and the pinned case was then as wrong as before. Weighing their columns alike would hide the small ones behind the large one, and weighing each by its own size would stop Cora.
Carrying the gradient on into them, for the measure alone, would give them a backward pass and a stash that they do not need, and what is stashed is rounded, so their bits would change too. They now stay float32, which needs no measure. They keep no stash, so it costs bytes between nodes and little memory.

## Left open

In a model of 32 layers, one rounding that loses under 20% passes. Gradients' own rounding is not measured.
