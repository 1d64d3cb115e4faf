# Harmful rounding ends the run

**Decision.** Every int8 batch measures what each rounding of rows or weights loses, with columns weighed by their gradients (`model/src/rounding.rs`). If all roundings together lose 2.25% more than
a sound model's do, the run ends as on divergence. No weight changes. [That rule](#depth-hid-a-bad-rounding) replaced the one in this table.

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
[Other arithmetics](bugs/int8-loses-small-columns.md) mended too little or cost too much, and no fixed width is always right. Counting zeroed entries cannot tell harm from Cora's decayed columns, which nothing needs. The gradient can.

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

## Depth hid a bad rounding

A mean thins out with depth. A residual GCN of 16 layers, with one value in which two unread columns were 15 or 40 times the rest, passed with its outputs 6.6% and 17.1% off. That one rounding read 3.7% and 10.1%.
So a rule must stop one reading of about 2.8%, and Cora's reached 7.8%. These are the greatest readings of three Cora seeds in their first 240 epochs:

| measure | Cora | the GCN, by 15 | |
|---|---|---|---|
| the worst rounding | 5.8% | 3.7% | |
| its effect on the outputs: its `E G` over the outputs' `X G` | 65% | 4.5% | a product of column sums pairs huge rows with other rows' gradients |
| its harm as a multiple of what it reads with columns weighed alike | 13.7 | | |
| the greatest `E G` over the greatest `X G` | 3.3% | | too near |
| **the worst, with each row of the gradient divided by its peak** (640 epochs) | **rows 1.6%, weights 2.0%, estimates 2.7%** | stopped | |
| the same, with the value's rows divided too (one seed, 600 epochs) | 0.8%, 1.4%, 0.9% | | it would miss harm in a few rows |

We had blamed Cora's tail on the errors. It was mostly in the gradient: dropout makes a few of its rows so large that they alone chose the columns. Likewise, in epoch 743 of one seed, a product's weights read 4.6%, so its operand's rows are divided by their peaks too. With that, the rule needs no mean. Each rounding is allowed what a sound one of its kind reads,
and the rest is added up as squares, so that many roundings which are each a little harmful are stopped too.

## The manual's jobs under that rule

None was stopped, at f6e02ef3. The measure's functions then had 1.5% of `perf`'s samples, for GCNII 16 x 256 on the tenth as one node.

| job | precisions | seeds | trained for |
|---|---|---|---|
| GCNII 32 x 64 on Cora; 8 x 64 on Pubmed, and on Cora's links | int8, int16 | 5 | all their epochs |
| GCNII 16 x 256 on Pubmed; DeeperGCN 28 x 64; GCNII 16 x 64, directed | int8 | 1 | all their epochs |
| GAT 3 x 128 | int8 | 1 | 52 epochs, for want of time |
| GCNII 48 x 256, the stand-in at a tenth | int8 | 1 | 35, likewise |
| GCNII 32 x 256, the whole stand-in | int8, int16 | 1 | 4 and 3 |

## Left open

[How much later layers magnify the usual rounding](bugs/magnified-rounding.md) is not measured. [Gradients](bugs/harm-in-gradients-and-evaluation.md), [sums' terms](bugs/weak-edges-rounded-away.md) and [all rows](bugs/harm-outside-the-sample.md) have been measured since, and [one large row](bugs/one-row-blinds-the-guard.md) hides nothing.
