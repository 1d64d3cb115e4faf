# The guard passed a model that magnifies the usual rounding

**Decision.** Python tries a module's first weights on a real piece of the graph, rounded and in float32, and refuses a new run whose outputs are over 10% apart. Weights that magnify only later, or only on a new graph, still pass.

| int8 module, first weights, on Cora | piece | whole graph | the engine's guard |
|---|---|---|---|
| GCN, GraphSAGE, GIN of 3 layers | 1.2, 0.6, 0.3% | 1.3, 0.6, 1.2% | passes |
| 20 layers with LayerNorm | 1.4, 2.1, 1.8% | 2.9, 2.9, 4.6% | passes |
| 8 with PairNorm | 4.2, 4.9, 6.6% | 4.6, 4.6, 12% | passes |
| 8 with BatchNorm | 2.2, 4.4, 9.0% | 2.7, 4.1, 11% | passes |
| 20 with BatchNorm | **17, 29, 50%** | 20, 25, 69% | passes |
| DeeperGCN of 10 | 0.6% | 0.6% | passes |
| the tests' two magnifiers, on their own graph | **15, 13%** | 15, 13% | passes |

So plain models of PyG were harmed too. The piece is the one that the check against torch uses, of 509 real vertices. It never read more than 1.2 times the whole graph's error. The limit is twice the guard's 5%, and a run that has
begun is only warned, so no run is ended and no prediction refused. Those were the faults of the first attempt.

The testing of this fix found that a last `log_softmax` hid the error: it shifts each row, which adds to the outputs' size, and a GIN of 12 layers read 4% for 16%. Rows of classes are now centred first. The table is from before that.
A regression's large mean can still hide an error. Centring its columns would refuse deep models whose first outputs hardly differ between vertices.

**Cost.** Two more steps on the piece whenever a rounded module is traced. A model can be over the limit and still learn well: a GIN of 10 layers with BatchNorm read 11%, and scored as well on Cora as in float32. It now takes `allow_unchecked=True`.

**Tests.** `tests/oracle/test_unmeasured_rounding.py`. The two magnifiers were expected to fail, and are now refused. Its last two tests, of later weights and of a new graph, are expected to fail.

## The first attempt, in every batch

The measure below was built in 682956fb, and undone. The testing of the fixes found that it ended a sound GCN 8 x 32 on Cora, reading 12% where the whole graph's logits were 0.44% off, and so refused to predict with a stored run.
It also passed outputs that were 42% off, where few vertices had the labelled kind. The likely causes are that a folded piece is no graph that the model sees, and that pieces are chosen by position. A next attempt should confirm a reading on real rows.

**Found by** reading; it was a known issue.

**How it showed.** In int8, the difference of two products whose weights differ by a hundredth was mostly noise, and the run was saved.

**Cause.** The guard judged each rounding by itself, and none was unusual.

**The attempt.** Each batch also takes up to four pieces of 16 vertices through the forward pass, rounded and in float32, with the reference's own code (`model/src/shadow.rs`). Outputs that differ by over 5% end the run.
A piece is of one tile, and its neighbours are folded onto it. So its owner needs no exchange, its rows travel in the hand-off's note, and every plan finds the same number. No weight changes.

| other ways | why not |
|---|---|
| all rows in float32 too | It takes float32's matrices, which int8 is chosen to save. Not built. |
| errors times gradients, by column | [Tried before](../harmful-rounding.md#depth-hid-a-bad-rounding): Cora read 65%. |
| the pieces with the batch's dropout | Built. It stopped both seeds of Cora that were tried, at 26% and 14%, within 21 epochs. |

Outputs can pass through zero in a sound run, so logits count as at least 0.25, and a regression's outputs as at least the root of its loss. The pieces take the batch's means, since their own would make a norm magnify the little by which a community's rows differ.

These are the manual's jobs under the new measure, each on one node:

| job | precision | seeds | epochs | greatest error in any batch |
|---|---|---|---|---|
| GCNII 32 x 64, Cora | int8 | 4 | all | 2.1% |
| GCNII 8 x 64, Pubmed | int8; int16 | 5 | all | 2.9%; 0.01% |
| GCNII 8 x 64, Cora's links | int8; int16 | 5 | all, but for two seeds that [the older measure stopped](one-row-blinds-the-guard.md#that-fix-stopped-a-sound-job) | 1.0%; 0.01% |
| GCNII 16 x 256, Pubmed | int8 | 1 | the first 130 | 1.8% |
| DeeperGCN 28 x 64 | int8 | 1 | the first 19 | 1.9% |

The others were not run again, for want of processor time.

**Left.** Magnification in a few vertices outside the pieces, in a decoder of pairs, or only in gradients. Errors are a share of the outputs' size, not of their spread: `sin(30 x)` passed with an error of 7% of the spread.

**Cost.** Four forward passes of at most 64 rows a batch on one thread, as each is made twice against flipped bits. That was not timed. The budget and the bound on bytes count the pieces, and hand-offs' notes are longer.
