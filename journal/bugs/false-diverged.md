# E6: A job that the reference trains was `diverged` on every cluster

The model of `plans/false_diverged.py` sums rows of NaNs over neighbours, and then replaces the NaNs. Nodes failed on any term that was not
finite, and the reference only on a loss or a gradient.

Nodes now do as the reference does. Dropping the check was not enough: such a term overflows its bits, which packing and delta coding rely on. Its scale
alone makes the result NaN, so the integer sum is now zero, and the checksum of the sums holds without an exception.

`tests/test_budgets.py` has the script's model and failed on the old build. `crates/node/tests/same_bits.rs` has random ones on random grids, in both precisions.

A run that does diverge is stopped a little later, at the loss or a gradient, and the message names that layer. One test changed: a bit that flips to
infinity in an exchange's input is now reported at once as corrupt, where it first passed for divergence. The check after a failure has its own case there.

**Tried again.** The changed test is stricter: it checks the fault that is reported, and still that the check after a failure finds the flip. The script is right.
