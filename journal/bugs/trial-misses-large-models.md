# The trial of arithmetic missed the operators of large models

**Found by** reading; it was a known issue.

**How it showed.** A run resumed in silence under a build that computed one of its operators otherwise, if its model had over a million weights, a table of embeddings or over 96 types. The same turned out to hold for any model, built-in ones too, on a dataset without features.

**Cause.** Such a model was tried only by a stand-in, a small GCNII. Without features the trial's graph could not be imported, which fell back on that too.

**Fix.** Beside the stand-in, the model itself is tried abridged (`cluster/src/arithmetic/abridged.rs`). Layers with no new operator are left out, large products go through 16 columns, and tables keep 96 vertices or 8 types. Its loss and decoder stay. The hash is a new field, so stored runs still compare their stand-in. Where either build lacks the hash, resuming warns.
Twelve large models (GAT, GATv2, GIN, 100 layers of GCN, TransformerConv, GENConv, EdgeConv, three of R-GCN, APPNP, and SAGE with DistMult) all gave a hash.

The first version cut a kept layer off from the output when the next one was left out, so its operators did not move the hash. A GAT with one hash in int8 and float32 gave that away. A tiny model for each operator was considered. Attention and maxima need inputs that only their own layer makes.

**What is left.** A change that only large data, wide products, late steps or evaluation show must still be named in `model/src/revisions.rs`. So must any change for runs that were stored without the hash, until they have resumed once.

**Why no check on resuming is complete.** Two builds can agree on every epoch that a run has saved, and differ in the next, at a number that it alone reaches. Training the last epoch again would see more than the trial does.
That was not built: it needs the epoch before, which a run need not keep, and costs an epoch on all machines.

So the rule is held where it can be, before a release. `tests/released/test_large_bits.py` has f70ca5ab's hashes and validation losses for wide products, many tiles, a hub, attention and a maximum. A build that changes one of those fails it.

**Tests.** `tests/oracle/test_abridged_trial.py`. `test_nor_under_arithmetic_that_differs_only_beyond_the_trial` is expected to fail.

**Cost.** One more tiny training when such a job starts.
