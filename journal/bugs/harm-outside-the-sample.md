# Harmful rounding in a few rows was saved for up to 15 batches

**Found by** the review of the limits that the documents admitted.

**Cause.** A batch on over 16,000 vertices measured as few as one row in 15.

**Fix.** Every batch measures all rows, and the sampling is gone.

**Cost.** The sample's rows took 0.8% of int8's processor time on the stand-in's tenth. There are now up to 15 times as many, and each has more sums.

**Test.** `test_harm_in_one_row_of_a_large_graph_shows_in_the_first_batch` in `tests/test_hidden_harm.py`.
