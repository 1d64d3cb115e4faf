# K9: int8 zeroed small columns, and keeps few digits (partly open)

What stays open below is now [measured, and ends the run](../harmful-rounding.md).

**How it showed.** A module with one hidden column 10,000 times as large as the rest, and weights that undo this, gave outputs in int8 that were 111% off.

**Cause.** A row has one scale, so entries under 1/254 of its largest become zero.

**Fix.** What a tensor with uneven first values goes into stays float32, up to and including the next product (`in_units` in `model/src/precision.rs`).

**Test.** `test_small_columns_outlast_one_that_the_first_weights_make_large` in `tests/oracle/test_int8_digits.py`, seen to fail without the fix.

**Cost.** Those layers lose int8's savings, also where trained weights have columns that have decayed to nothing, so such a job may need a larger plan. Other jobs keep their bits.

**Open.** The types are fixed before training, so columns that only grow apart later are still zeroed. Eight bits cannot give a regression more than two or three digits (`test_regression_has_four_digits`,
expected to fail). For Cora's higher loss we only looked for the cause, with one seed of GCNII 32 x 64. After 500 epochs the validation loss was 0.883 in float32 and 0.895 in int8, and int8's weights
gave 0.890 when evaluated in float32. So evaluating in float32 would close less than half of the gap, and we did not build it. Stochastic rounding, which [halves the gradient's error there](../int8.md), was not tried again.

**Regression.** It is now scored and predicted in float32 (`precision::for_results`), so its results are those of `to_pyg()`, and `test_regression_has_four_digits` passes. Training is as it was: its rows carry the same noise,
and its weights keep their bits. Evaluation takes float32's time and matrices. Since the first test above now measures float32, `test_small_columns_outlast_a_large_one_in_training_too` takes its place.

**Still open.** Columns that grow apart in training (`test_and_one_that_no_single_tensor_makes_large`, expected to fail, 98% off), and Cora's loss. A scale for each column must follow the data and be the same on every plan. That takes a
maximum over all machines before each rounding, and would change the bits of every int8 run. We did not build it.

**Tried again.** A regression of e483d90 resumed to its own weights. But it needs a tenth more memory now, and [kept its old plan](plan-of-an-earlier-build.md).

**The cause of Cora's loss.** It is the same bug. We trained `examples/cora/job.toml` with six seeds, and counted the *live* columns, whose row of the encoder's matrix has a norm over 0.05.

| means of six seeds | live at epoch 50 | at 300 | at 1,000 | least validation loss in 1,000 epochs | with `patience = 100` | which stops at |
|---|---|---|---|---|---|---|
| float32 | 54.5 | 58.0 | 61.3 | 0.794 | 0.804 | 926 |
| int8 | 52.2 | 53.8 | 53.8 | 0.836 | 0.858 | 743 |

int8 is worse in every seed. Weight decay first shrinks about ten columns in both. In float32 they grow back, and in int8 none does after about epoch 200. Among the int8 runs, live columns
and loss correlate at -0.9. That makes 5%, and stopping sooner on the flatter curve makes the rest.

**What we tried.** In a copy of the reference, the values that int8 rounds were rounded in other ways, and all else was float32. The figures are the least loss of every tenth of 1,000 epochs, and the live columns.

| | seed 0 | seed 1 |
|---|---|---|
| float32 | 0.805, 60 | 0.786, 62 |
| a scale for each row, as in int8 | 0.824, 53 | 0.844, 54 |
| the same, with exact gradients | 0.816, 55 | 0.834, 55 |
| dithered in the forward pass | 0.823, 57 | 0.818, 59 |
| entries that would be zero keep their sign | 0.823, 54 | 0.834, 54 |
| they keep their value | 0.808, 61 | 0.823, 57 |
| a power of two for each column too | 0.807, 60 | 0.816, 62 |

Only a scale for each column keeps the columns. In int8's three worst seeds, with 50 to 52 live columns and losses of 0.848 to 0.861, it kept 61 or 62 and gave 0.824, 0.819 and 0.818.
That closes about half of the gap, so the rest may be the noise of 8 bits. It is not built. It needs a maximum over all machines before each rounding, and a change to every 8-bit kernel. And nothing tells beforehand which jobs need it,
so it would change the bits of every built-in model in int8.

**Built in the reference, measured, and left out.** The trial above rounded in float32. This one ran int8's own kernels. Each column is multiplied by a power of two that brings it within 8 times
the largest, before any rounding, forward and backward. Sums over neighbours keep those units, and products take them out of the weights and the gradient. The sizes came from one of three places:

- *Measured:* each column's peak over all vertices.
- *From the weights:* sizes are carried along the tape, from features of size 1. That needs no maximum over machines, only a row of sizes with each hand-off.
- *Warily from the weights:* the same, but where the sizes of a sum's terms cannot be compared, as with a bias, a column is small only if it is so in each.

Cora's figures are means of seeds 0 to 5, at every tenth of 1,000 epochs. The last two columns are the outputs' error in `test_and_one_that_no_single_tensor_makes_large`, and in the module of
`test_a_column_that_is_only_its_bias_costs_the_others_no_digits`.

| | least validation loss | test score | live columns | a large column | a column of bias |
|---|---|---|---|---|---|
| float32 | 0.797 | 85.1 | 61.3 | | |
| int8 as it is | 0.839 | 85.5 | 53.8 | 98% | 2% |
| measured | 0.822 | 85.0 | 61.7 | 3% | 2% |
| from the weights | 0.822 | 84.9 | 60.7 | 3% | **38%** |
| warily from the weights | 0.824 | 85.1 | 60.0 | **27%** | 2% |
| no such scales, but entries under one step are rounded at random, without bias | not finished | | | **130%** | 2% |

All three let columns grow back, but close only about two fifths of the gap in loss, and none raises the test score. Sizes from the weights are a guess. Trusted, it spoils a module that is right today, and taken warily it
leaves the wrong answer wrong. Measured sizes are sound, but take about three maxima over all machines in each layer, and each must first write as float32 a matrix that is now written in 8 bits. By that count they would cost more
than the fifth of an epoch that int8 saves on one host. We did not build them in the nodes, so that was not timed. Any of them would also keep two arithmetics for as long as earlier runs must resume.

**A sibling.** A product's weights have one scale for each output. One weight of 30 among others under 0.2 puts the outputs 25% off, against 3% without it, and none of the trials changes that
(`test_small_weights_outlast_a_large_one_that_reads_a_shut_column`). It is mended below.

**Forms that nodes could afford.** Two kinds of scale need no maximum within a batch, and we built both in the reference, with int8's own kernels. Peaks that *lag* are those of the batch before, so they could travel with the gradients.
Peaks of each *tile* need no messages. As before, a scale is 1 until its column is under an eighth of the largest. *A column wakes* in the even module, if one column starts as a bias of 1e-5 and Adam takes a step of 0.01.
Errors are against float32 on the same weights. Cora's is the median of every twentieth of 1,000 steps in seeds 1 and 2, or if starred of the first 300 in seed 1.

| | a large column: outputs at steps 1 and 2 | a column wakes: outputs and gradient at step 2 | Cora's gradient | its least validation loss |
|---|---|---|---|---|
| int8 as it is | 69%, 69% | 0.7%, 1% | 10%, 10% | 0.826, 0.818 |
| measured | 2%, 2% | 0.6%, 1% | 15%* | |
| lagging | **69%**, 2% | **67%, 96%** | **20%, 23%** | 0.825, 0.822 |
| lagging peaks that fall by at most a tenth a step | **69%**, 2% | **67%, 96%** | **25%, 24%** | 0.835, 0.817 |
| the same, with no scale over 256 | **69%**, 2% | 2%, 2.5% | **21%*** | |
| for each tile | **41%, 41%** | 0.6%, 0.9% | 9%, 10% | 0.818, 0.821 |

The first column's errors are shares of the outputs' size. The test divides by their spread, and so finds 98% for int8 as it is, and 59% for tiles.

- Lagging peaks mend a column that stays large, and with a pass before the first step they pass the test. But a small column that grows is magnified by its old scale, and then zeroes all others in its rows.
  That spoils steps that are right today. A limit on the scales softens it, yet every form doubles the error of Cora's gradient, and none lowered the loss in both seeds.
- A tile's scales serve a product, but a sum over neighbours adds rows of many tiles on one scale, and loses the small columns there. A scale for each column of each destination is what float32's `column_scales` are.

Neither went into the nodes.

**The sibling, built and at first left out.** If most of an output's nonzero weights are under four steps, `pack` also rounds what the first rounding left over, and `product` adds a second product with that.
It is 30 lines, needs no messages, and passes the sibling's test: the outputs' error falls from 5.5% of their size to 0.6%. It doubles the packed matrices. We did not run it on nodes.
The weights cannot tell whether their small entries matter, though. Weight decay sets it off in Cora's GCNII by epoch 80, and in half of all panels over 1,000 epochs, for the same loss of 0.826.
So a built-in model would lose its bits for nothing, and an earlier run would keep its own only under a second arithmetic that its job file does not name, and that `stratum reference` would not compute.
It would do as a setting of the job, or with the next change of int8's bits.

**The sibling, fixed.** An output now gets the second digit if over a third of its nonzero weights are under two steps. That depends on the weights alone, so every plan decides alike. The second product is checked as the first is,
and the packed matrices of such a model always have room for it, which the budget counts through `packed_words`.

The trial of [K3](resume-under-other-arithmetic.md) cannot see this change, as its four steps never set it off. So the model has a field, `two_digits`, that an int8 job sets. `train` and `reference` clear it for a run that began without,
and earlier builds cannot read an assignment that has it. With the earlier build itself, we trained GraphSAGE 4 x 64 on Cora to epoch 80, well after the digits would have set in. This build predicted the same bytes from it, recomputed epoch 80,
and went on to the earlier build's hash at epoch 110, also with the run's `assignment.json` deleted, and with agents of either build under the other's `train`.

*Tests.* The sibling's test was a strict expected failure, and passes. `test_int8_weights.py` has plans, instruction sets and an earlier run, and `kernels/src/int8/product.rs` has the plain twin.

*Cost.* We looked at every tenth of 200 epochs of GCN, GraphSAGE and GCNII on Cora, with 4 layers of 16 and of 64 columns. None sets it off without weight decay. With Adam's decay of 5e-4, GCN and GraphSAGE do from epoch 50 or 60,
and GCNII does not, though the form above did with the 0.01 of `examples/cora`. Those runs get other bits. A panel with second digits is multiplied twice. GCNII 8 x 256 needs 66 KB more in a node.

*Still open.* Weights cannot tell which of them matter. Where two thirds are large and read zeros, the rest are still lost (`and_so_do_a_few_among_many_large_ones`, expected to fail), since ordinary weights have a few small ones too.
Second digits for all would mend that. But each product would then take twice the time, and every int8 job would get other bits.

**The same idea for hidden columns.** We rounded the rows of the open test's module in torch, with one large column and with two. The figures are the outputs' error, as the test measures it.

| | one large column | two |
|---|---|---|
| a scale for each row | 93% | 107% |
| a second digit for far-apart rows, in products alone | 88% | 103% |
| the same in sums over neighbours too | 3.5% | 3.7% |
| each row's largest entry kept apart, in one more word | 0.8% | 76% |

Only a product's operand has room for a second digit at no cost to the plan, and that does not help. In sums it does, but any row may come to need it, so every stash, message and buffer must be planned at two bytes an entry.
That is a precision of 16 bits, with half of int8's saving, and would refuse jobs that fit today. It was not built.

**Tried again.** The second digit had broken two things for earlier runs, and both are mended.

- `--salvage` refused them. The new run now rounds as the old one did. It has epochs before it has an assignment, as when its plan is refused or its batch job waits, so `kept/salvaged` says what they are of, and arrives with them.
  That also refuses a job that is changed meanwhile, which used to go on from the other job's epochs. Where an earlier build stopped in that state, the kept manifests tell the rounding, by their job's id.
  `test_and_so_does_one_that_is_salvaged_from_it` fails without this.
- They had to find room for second digits that they never use, 8 MB for GraphSAGE 3 x 2,048, so a plan that just fitted no longer did. Only a model with `two_digits` has that room now, and the planner's advice to use int8 counts it.

These held, with runs that 8c77284 itself began: resuming on another grid without `assignment.json`, a traced module from Python, `verify --recompute`, and the bytes of `predict`, also with `--new-graph`.
A new run of that wide model peaked at 1.05 GB of its planned 1.09. Weights that are NaN, infinite, zero or denormal give the same bits on each of this host's instruction sets, and no false alarm. Ray and Slurm were only read.

**Tried again.** Salvages in float32 and int8, which 8c77284 or this build had left before their first assignment, went on to the reference's weights: with other epochs, keeping, checks and grid,
with a moved dataset, without the old run, and after `assignment.json` was lost. One case was wrong. The manifests of c4cd5c8 name no job, so an int8 run of that build, which 8c77284 had half salvaged,
took up second digits midway, unwarned. Such manifests now mean one digit, at no cost. `test_and_one_that_an_earlier_build_began_to_salvage[False]` fails without that (seen).
