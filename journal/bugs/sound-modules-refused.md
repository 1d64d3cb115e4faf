# Sound modules were refused

**Found by** the testing of tracing, of a newcomer's first steps, and the later testing of models.

**How it showed.** Nearly every module was refused under NumPy 1.26. So were HGT with weight decay, `RGATConv` now and then, `edge_label_type=None` on untyped pairs, `edge_weight[mask]` after `dropout_edge`, and a loss of one flat target.

**Cause.** `np.reshape(shape=)` is new in 2.1. PyG joins all of HGT's relations, so each gets a gradient of zeros and decays. `RGATConv` leaves unused parameters unset. The last three were cases that nobody had written.

**Fix.** The method `reshape` is used. The rewrite of HGT reaches what PyG's does. Numbers that are not finite become 0 in tensors that nothing reads. The three cases are handled.

**Test.** `tests/oracle/test_closed_check.py`. `tests/oracle/test_kinds_arguments.py`. `tests/oracle/test_training_loops.py`.
