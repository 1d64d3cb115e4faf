# Arguments that stayed `None`, and decoders that were passed over

**Decision.** What `forward` asks for and the dataset has is given or refused. For links, a parameter that no gradient reaches is refused, and a decoder without
weights is refused unless it is seen to be the run's. In any other job such a parameter is named in a warning.

| case | at 075f0b3 | now | the rule that does it, by itself |
|---|---|---|---|
| `y=None`, `train_mask=None`, `node_type=None` | their layers were never trained, in silence | refused | the signature |
| `edge_label_index=None`, scored by distance | ROC-AUC 0.94 reported for a module that scores 0.74 | refused | the signature |
| `'edge_label_index' in data`, `kwargs.get("edge_weight")`, an encoder inside `GAE` | the branch for nothing was traced | refused | the functions that a call enters |
| `forward(data, edge_weight=None)` | `None` | filled | one way to fill all arguments |
| a square decoder that another file applies | a warning | refused | no gradient reaches it |
| `decode(z, pairs)` by distance | the dot product, in silence | refused | it is called on five pairs |
| `decode(z, pairs)` by the dot product, and `GAE`'s default | trains | trains | the same call |
| PyG's `GCN`, `GraphSAGE`, `GIN`, `GAT`, `MLP` | train | train | |

## The problem

Only `x`, `edge_index` and three arrays of edges were ever passed. Any other required argument was refused with the advice to give it a default, and then the branch for `None`
was traced. The check against torch could not see that, since it calls the module in the same way.

## Options

| option | outcome |
|---|---|
| Fill them all. | The right end, and far larger: labels outside the training mask must be hidden, and the last stage needs a decoder made of operations. Built later, for the usual names: see [some-vertices](some-vertices.md) and [own-decoders](own-decoders.md). |
| Pass a stand-in that refuses to be read, as `data.y` is. | Not built. A module can branch on `y is None` without reading `y`, so the check against torch and `to_pyg()` would need the same stand-ins. In a `Data` they would also make `data.clone()` fail. |
| Refuse every argument that keeps its default. | Not built. PyG's `GCN` has four: `batch`, `batch_size` and two for sampling. |
| Refuse by name, if the dataset has the thing. | Chosen. It runs once, before the trace, so earlier runs still open with `to_pyg()`. |

Pairs can go by any name, so for links an unknown argument that stays `None` is refused too. That may be a false alarm, and so may a method that looks like a decoder. Both have one way out:
a job that names its `decoder` has said how it scores.

[The earlier design](bugs/own-decoder-never-trained.md), last in 075f0b3, told a decoder from a spare layer by its shape, its name and the source of the running script, and put hooks into
trained copies. It could not be complete. Refusing spare layers as well costs one `requires_grad_(False)`, and the script's parser, the rules of shapes and the hooks are gone.

## What failed

- Every unused part whose `forward` takes two tensors was first taken for a decoder. PyG's `GraphSAGE` holds one, `_trim`. Of torch's and PyG's own classes, only decoders, similarities, distances and `Bilinear` now count.
- Calling any method that takes pairs would run the user's `report(z, pairs)` on made-up rows. Only those whose names say that they score are called, and the others get a warning.
- Names alone let `edge_weight` drop out of `GAE(GCN(...))`, `DataParallel`, a wrapper around PyG's layers and `forward(x, edge_index, w=None)`. Now each array of the edges that `forward` does not name is offered to it
  in one more trace, and the module is refused if it then computes otherwise. `GAE(GraphSAGE(...))` ignores weights, so it still trains.
- Only a class's plain methods were searched for decoders, and only the optimizer's parameters for a missing gradient. A function in an attribute, a class method and a decoder with an optimizer of its own became the dot product.
- Names also let `mask=None` and `target=None` through. Labels, a mask and kinds are now offered to every such argument too. One that fails with them as it would in torch, such as a flag or noise for `x`, keeps its default.
- A decoder inside `recon_loss` was not seen. Any method that may take pairs is now called, stopped before any way out, on two sets of embeddings that have other lengths and the same dot products. It is refused if it tells them apart.

## Two untrue warnings

Both came from [the trial of a build's arithmetic](bugs/resume-under-other-arithmetic.md).

- Its made-up graph went through the real import, which warned of that graph's leaks and empty classes. That import is now muted. Removing the leaks would have changed the graph, and so every hash that runs have recorded.
- A large model has a stand-in, which was given the job's optimizer. torch's optimizers name every parameter, the stand-in has none of those names, so the trial failed and nothing was recorded.
  The groups now take the stand-in's three parts in turn. A first version named a third layer, which the stand-in does not have, and only a test with nine groups showed it.

## Limits

- A dataset that 075f0b3 imported with labels does not say whether import was given a `node_type` array, so there that argument is always refused.
- A function outside the module that scores the embeddings is not seen.
- The stand-in has the job's optimizer and precision, but not its operators. A build that changes only an operator which GCNII lacks goes unnoticed for a large model.
- A run whose trial failed has no hash, so it is still told once that it cannot be checked.
