# K6: A batch without a training vertex counted as a loss of zero

**Cause:** an epoch's loss was divided by all its batches. **Fix:** it is the mean over those that have a training
vertex. Such a batch still steps with a gradient of zero, so no weight changes.

**Test:** `test_a_batch_without_a_training_vertex_does_not_lower_the_loss`. It fails without the fix. **Cost:** none.

**Tried again.** 75 random jobs, some with 40 batches, few training vertices or a class that weighs 0, gave the losses and weights of a loop in torch. It held.
