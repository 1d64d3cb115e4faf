# Rows of some vertices

**Decision.** A tensor with a row for only some vertices is computed for all of them, and carries a mask. The trace knows it by a made-up length. That one thing gives `x[mask]`, a kind's rows in `x_dict`, and labels as inputs.

| what it adds, by itself | models that then train as in torch |
|---|---|
| the mask, with `nonzero` and `index_copy` | `MFConv` |
| an operation for a vertex's kind, and a mask for each | `to_hetero`, `HeteroConv`, `HANConv`, `HeteroLinear` |
| operations for its split and its training label | `MaskLabel`, `CorrectAndSmooth` |
| an operation for a row of uniform numbers | VGAE, GraphMAE, masked labels, stochastic depth |
| `k.T @ v` as a mean of outer products, and `x.size(0)` as the engine's count | SGFormer, Polynormer |

## The problem

No model that is written with kinds trained, nor any that reads labels or draws numbers. Each was refused at its first such line.

## Options

| option | outcome |
|---|---|
| A matrix for each kind in the engine. | Not built. Tiles follow communities and so mix kinds, and every budget and exchange assumes a row for each vertex. It is the way to stop paying for all vertices in each relation's product. |
| Know a kind by its true size. | Not built. Two kinds may be equally large, and a small one as large as a width. |
| A made-up size, and a mask. | Chosen. Mixing two kinds' rows fails by their shapes, as it does in torch. |

Rows outside a mask hold whatever follows from zeros. They get no gradient, but an infinite one would turn a weight's into NaN, so they are set to 1 before a root, a reciprocal, a logarithm or an exponential.

The engine gives `y` as 0 outside the training mask. The check gives torch all labels, so a module that reads others differs there and is refused, with no rule of its own.
For that check, each draw becomes a fixed table on both sides. Making draws constant, as dropout is, would have masked all vertices or none, and left one branch unchecked.

A few of PyG's and torch's modules sort or renumber vertices only for speed. `rewrites.py` has them in plain form, and the check still runs the original.

## What failed

- Performer attention in `GPSConv` was accepted, with 34,000 entries in each vertex's outer product, and took 329 s on 1,100 vertices. Over 16,384 are now refused. An operation that sums `k.T @ v` as a weight's gradient is summed would lift that.
- Mirrors held labels only in the stage that has the loss. The reference passed, and a node that read labels in its first layer panicked.

## Schedules

A scheduler is stepped in torch, and its rates and momenta are listed in the job. A list as long as the job would have made `epochs` part of its identity, so that a run could not be extended: it is for 2,000 epochs, or 20,000.
`ReduceLROnPlateau` is refused. Every stage would have to wait for an epoch's validation loss, and save the scheduler's state.
