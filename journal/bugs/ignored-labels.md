# C3: `ignore_index` was not heeded

**How it showed.** With -100, -1 or 255, ignored vertices counted in the mean. Negative indices and a negative
denominator gave 0.

**Cause.** The mask was only made for an index among the logits' columns.

**Fix.** `bounds.py` works out what the classes can be, and the mask is made whenever they may be the index. Always
masking was ruled out: it would refuse sums of two means, and change every earlier run's operations. Negative indices
count from the end, and only a mass of 0 gives a loss of 0.

**Test.** `tests/oracle/test_meanings.py::test_a_loss_heeds_ignored_and_negative_labels`, seen to fail without the fix.

**Cost.** None.

**Tried again.** `ignore_index` with class weights, smoothing and `reduction='none'`, on 3,000 vertices, gave torch's weights.
