# A copy of hard links trained into its original

**Found by** the testing of the promises' limits.

**How it showed.** After `cp -al` and ten more epochs in the copy, the original called epoch 20 its latest, and lost.

**Cause.** The log and the commit logs grow in place.

**Fix.** A command that locks the folder first replaces each of those that has another name by a copy. TensorBoard's file is still shared.

**Cost.** One look at each store.

**Test.** `test_a_copy_of_hard_links_trains_apart_from_its_original` in `tests/test_identity.py`.

**Still open.** Links that are made while the run trains come after that look, so that copy follows the logs. The original is sound. `test_a_copy_of_hard_links_does_not_follow_a_run_that_trains`, beside the other, is expected to fail.
