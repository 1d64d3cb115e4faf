# A run that harmful rounding ended could lack the last sound epochs

**Found by** the review of weakened tests. One had come to allow a shortfall of five epochs.

**Cause.** The first stage failed as soon as it had its verdict. Earlier epochs were then still in the pipeline or on their way to the disks, and had two heartbeats to get there.

**Fix.** The stage keeps the verdict, and vouches for no epoch from the harmed one on. It works on until the later stages can vouch for those before it, waits until they are saved, and then fails (`Trainer::report`).

**Cost.** The run fails later, once those epochs are saved.

**Test.** `test_harm_that_grows_in_training_ends_it_there_and_float32_goes_on` in `tests/test_harmful_rounding.py` asserts the exact epoch again.
