# What a run is given: used, or told

**Decision.** Whatever a user gives is used, or they get a warning. Input is refused only where no reading of it is
right. Scores are summed exactly, and a tile that is too large to sort in memory is merged on disk.

The reference shared all of these faults, so equal hashes could not show them. Each row has a test that failed before.

| case | before | now |
|---|---|---|
| 40,000 regression targets of about 3e6 | no `val_loss`, no scores | scikit-learn's, within 1e-5 |
| targets of 1e2 beside 1e-6 | 1 - R² = 1.0, for 1.3e10 | the same |
| targets of 1e-25, or of 1e7 ± 1 | a wrong R², or none | the same |
| `patience = 5`, `eval_every = 10`, improving | ended at epoch 15 | runs to the end |
| a finished run made longer | ended at 133, and a whole one at 195 | both at 195 |
| `gcn` and `gcnii` with `edge_weight` | ignored | PyG's, in float64, within 1e-5 |
| 200 adjacent hubs, 40M edges, `--memory 300MB` | 500 MB, 6.8 CPU seconds | 67 MB, 10.9 CPU seconds, the same fingerprint |

## Sums that share a scale

A binned block has 64 sums and one scale, with at least 39 bits under its largest term. The tally put a count of
vertices beside a sum of squares, so the count was rounded to zero. A block for each sum would have mended the reported
cases, but not R² of targets far from zero, which subtracts two sums that agree in their first 46 bits. So a block now
serves as the 64 digits of one exact sum (`kernels/exact.rs`). It is still a block, so merging, sending and the checks
against flipped bits needed no change. Counts are small integers and stay packed.

The other binned sums:

- The loss is alone in its block, and the ROC histograms hold only counts.
- The batches' masses share one. They can differ by 2^39 only through class weights, so weights more than 1e7 apart are
  refused when an epoch has several batches.
- Gradients share one among 64 neighbouring entries. A scale for each entry would change the bits of every run, so this
  stays. The usual cause is columns of features or targets on very different scales, and import warns above 1e7, where
  16 bits are left. A custom layer that makes such columns itself gets no warning.

## Warn, or refuse

Overlapping masks, sparse class numbers, an unused array and a model that follows only some types of edge all have
honest uses, and refusing them would need an option for each. So there is one kind of line, `warning:`, which Python
raises as a `StratumWarning`; whoever wants refusals turns those into errors.

Whole floats are the one guess. With NaN or -1 outside the masks, and classes numbered densely from 0, they are taken as
classes, since NaN is the reason that they are floats. Otherwise they stay regression. Both cases warn.

## Patience

A run's last epoch is always evaluated, so where a run once ended left a mark on its best epoch. Forgetting that
evaluation when the run is made longer would have let the best checkpoint be pruned. The record keeps two bests instead:
the true one, which is kept on disk, and the best on the schedule, from which patience counts.

## Edge weights

PyG lets a vertex's own loop keep its weight, and adds a loop of weight 1 elsewhere. The loop's weight is the difference
of two weighted degrees, with and without loops, so the engine needed no new kind of edge. That costs two exchanges of one
column in each forward pass. Of repeated loops PyG keeps the last in the source, but a dataset does not depend on the order of
edges, so they count as their mean. A dataset without weights gets the same operations as before, and the same bits.
