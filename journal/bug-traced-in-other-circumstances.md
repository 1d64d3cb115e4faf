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
evaluation changes, if the module is left unfit to train, or if it keeps something of its first graph. Weights that `on_epoch` writes cannot be told from the run's own being loaded, which has a test that is expected to fail.

**Tried again.** H6 refused graphs on which it was right, and H8 only warned. The traces in evaluation were heard, so a loss that saves there overwrote its file. All are mended.
H7's test fails on the unfixed code. A run of that code with such a loss is refused by Python, as its validation losses would be of two kinds, and `stratum train` resumes it.
