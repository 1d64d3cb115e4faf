# H5, H6, H7, H8: A trace stood for circumstances that it was not made in

| | how it showed | cause | fix |
|---|---|---|---|
| H5 | A loss divided by `min(len(y), 100)` trained to other weights than in torch, with 65 training vertices. | It was traced with a row for each vertex, and checked with 382. | It is traced with a batch's rows too, and refused if that differs. |
| H6 | Predictions on a new graph were up to 85% off for a module that branches on the size or rounds the mean degree. At 10^9 vertices even `x.sum(0) / len(x)` passed. | The graph that the trace was compared with had only 7 more vertices. | It is also traced on two very different graphs. If that differs, it trains, and `predict` refuses a new graph on which it computes otherwise. |
| H7 | The validation loss of a loss that asks `model.training` or `is_grad_enabled` was 1.3% from torch's. | The engine had one loss. | It is traced in evaluation too, and the engine takes a second one. If that is no mean, there is a warning. |
| H8 | `ReduceLROnPlateau` stepped in `on_epoch`, or a temperature set there, did nothing, in silence. | No machine runs Python. | `train` raises, and the run can be resumed (`callbacks.py`). |

**Test.** `tests/oracle/test_circumstances.py`. Each that asks for a refusal, a flag or a warning was seen to fail without the fix. So was a simpler form of H7's.

**Cost.** Two more traces of the module in evaluation, and three of a loss. With `on_epoch`, two more, and again now and then if the module changes.
`stratum predict` has no Python to ask, so it refuses a module of H6 every graph of another size. `Run.predict` traces it at that size, and passes on the signature.

**Why H8 is an error.** `on_epoch` hears of an epoch while later ones train, so no change could take effect at a fixed step, and no document said that it would. It only warns where the use may be right: if nothing but
evaluation changes, if the module is left unfit to train, or if it keeps something of its first graph.

**Tried again.** H6 refused graphs on which it was right, and H8 only warned. The traces in evaluation were heard, so a loss that saves there overwrote its file. All are mended.
H7's test fails on the unfixed code. A run of that code with such a loss is refused by Python, as its validation losses would be of two kinds, and `stratum train` resumes it.

**Weights that `on_epoch` writes** were the rest of H8. `weights.py` hashes each tensor that training reads. It is the run's own if the module began with it or `Run.export` handed it out, in float32 or rounded
to 16 bits, or if the whole module has a saved epoch's `weights_sha256`. Anything else raises. What came through `load_state_dict` only warns, since an average of epochs is evaluated that way.
A clamp of weights that are within its bounds changes no number, though in torch it would later. So if the callback's code names `clamp`, `clip` or `renorm`, its operators are watched too.
Another write that changes no number of the module's weights, such as `abs_()` of positive ones, is still not seen, which has a test that is expected to fail: taking every write for an error would refuse weights that are changed and put back.
The tests are in `tests/oracle/test_written_weights.py`. The harmless case `looking` used to load the first weights plus 1, which is now told of, so it loads the run's.

**Tried again.** 158 modules, losses and splits were traced as before the fixes of H4 to H8, into the same operations or refusals. Three things broke, and are mended. A branch of a loss that cannot be traced, such as a median
for few rows or in evaluation, was taken for no difference. `on_epoch` could add a group to the optimizer, change a group's members or change the schedule unnoticed. And `half()` there was refused if the module has a buffer.
Each test that asks for an error or a warning, and those of 16 bits, were seen to fail without the fix.

**Tried again.** 16 callbacks and 18 losses were run before and after that, on a module with tied and lazy weights, BatchNorm and an embedding. Three things had become worse, and are mended, each with a test that failed before.
An average, or a best epoch kept from before a resumption, ended the run if it was copied in and not loaded. Now it only warns if most of the learned tensors are replaced, and the callback has exported weights or names `copy_`.
The cost is that such a callback also gets only a warning if it means to decay every weight. `torch.cond` raised in a callback that names `clamp`.
A loss that prints its labels when it has few rows was refused. Such a branch is now compared in torch, by value and gradient, with the same rows repeated, and accepted with a warning if they agree.

Then 11 more callbacks (averages, clipped gradients, `compile`, `vmap`, checkpoints, `while_loop`), 3 losses with a branch for few rows and 4 modules with bounded queues were tried. None hung or was refused.
