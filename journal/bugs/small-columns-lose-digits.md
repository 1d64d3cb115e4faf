# C21: Small columns beside large ones lost their digits

**How it showed.** A regression with targets in units of 5e8 and 70 learned the small one wrongly, where torch's float32 was right
(`known/shared_scales.py`, `tracing/unequal_columns.py`).

**Causes.** A sum over neighbours had one scale a row wherever its terms came from a product, even through a buffer of units, or when two heads' gradients
were laid side by side. And 64 neighbouring entries of a weight's gradient share their bins.

**Fix.** The tracer marks a tensor whose values make columns unequal, by more than 256 times (`tracing/magnitudes.py`). The tape follows that, and rows that are joined from separate
values, up to the next product (`mark_uneven` in `model/src/balance.rs`). Such sums get a scale for each column, and such gradients bins for each entry
(`binned::add_apart`), which are free of order like the shared ones.

Doing that for every model would have been simpler, and would have changed the bits of every run and sent 16 more bits a value. Built-in models keep theirs.
So weights that only *become* that unequal in training still share a scale, as do a built-in model's features or targets that are over 1e7 apart, of which import warns.

**Tests.** `test_a_small_target_keeps_its_digits_beside_a_large_one` in `tests/oracle/test_magnitudes.py`, and
`sums_that_are_added_apart_keep_their_digits_in_any_order` in `kernels/src/binned.rs`.

**Cost.** Traced models with such tensors, or that split or join rows, can get other bits. Their sums that need it send 16 more bits a value. A model's file has a new key, `uneven`.

**Tried again.** Six models on features 1e7 apart gave torch's weights. In int8 the small columns [were still zeroed](int8-loses-small-columns.md).

**The dataset's own columns.** Import marks features or targets that are over 2^24 apart (`Uneven`), and every model, built-in or traced, then sums their gradients apart, in formulas too. The mark is part of the
fingerprint, so existing datasets and all others keep their bits. `test_columns_of_a_dataset_that_are_far_apart_keep_their_digits` is in `tests/oracle/test_differences.py`, and fails without the fix. Weights that only become that unequal still share a scale.

**Tried again.** Uneven features and targets gave the reference's bits on two plans. A run of e483d90 on such data resumed to its own bits, and was refused once its dataset was imported again.
