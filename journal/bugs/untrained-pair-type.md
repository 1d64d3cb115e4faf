# C18: `score_pairs` answered for a type that was never trained

**Showed** in `typed/untrained_pair_type.py`. **Cause:** a type's name was not held against the types that exist, nor a
type against the training pairs.

**Fix:** both are refused before the cluster starts. The dot product has no row for a type, so it still scores any that
exists. **Test:** `test_a_type_that_no_training_pair_has_is_not_scored`. It fails without the fix. **Cost:** the pairs
are read until each type that is asked for has been seen.

**Tried again.** `partners`, the reciprocal decoder, types out of range, and a type whose only pair `disjoint_train_ratio` left unlearned.
All were refused.
