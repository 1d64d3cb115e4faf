# Harmful rounding of gradients, or only in evaluation, passed the guard

**Found by** the review of the limits that the documents admitted.

**How it showed.** Large weights that read a column which is always zero change no output, but that column's gradient zeroes the others'. A column that is large only in evaluation spoiled the predictions.

**Cause.** Only the forward pass of training was measured.

**Fix.** A rounded gradient is measured like a rounded value, with its columns weighed by the value's. An evaluation that differs from training by more than dropout has no gradient to weigh by, so it stays float32, as frozen layers do.
That changes such jobs' scores, so it is listed in `model/src/revisions.rs`.

**Failed attempt.** With a gradient's rows counted by their size, Cora's GCNII 32 x 64 read up to 7.3% within 150 epochs, which left no room under a useful limit. They now all count alike.

**Cost.** Those evaluations take float32's time, bytes and memory. The measure has about twice as many values to read.

**Left open.** A model that magnifies the usual rounding still passes. No single rounding is unusual there, so only a whole second pass in float32 could show it, which was not built.

**Tests.** `test_a_gradient_that_a_shut_column_drowns_ends_the_run` in `tests/test_hidden_harm.py`, and `tests/oracle/test_unmeasured_rounding.py`, which has the open case as an expected failure.
