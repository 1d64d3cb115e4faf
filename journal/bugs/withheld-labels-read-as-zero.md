# Withheld labels were read as class 0

**Found by** the testing of tracing.

**How it showed.** A module that read labels outside all splits was accepted. So was one that read validation labels through an embedding of zeros, under a warm-up.

**Cause.** The piece put every vertex in a split, and a difference had to show in most of three steps at the job's own rate.

**Fix.** The piece has vertices in no split if the dataset has. `guesses.py` gives torch other labels outside `train_mask`, also with moved weights, and refuses the module if any output changes.

**Cost.** The check calls the module a few more times, and such modules are refused.

**Test.** `tests/oracle/test_closed_check.py`.
