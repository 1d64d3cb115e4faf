# With BatchNorm, the first epoch sent more than the plan's bound

**Found by** the testing of the engine.

**How it showed.** `bytes_between_nodes` of epoch 1 was above the plan's.

**Cause.** To weigh the batches, replicas added up their whole tally, which has a block for each column of the widest mean.

**Fix.** They add up only the masses.

**Test.** `tests/oracle/test_true_scores.py::test_the_first_epoch_with_batch_norm_keeps_to_the_plans_bytes`.
