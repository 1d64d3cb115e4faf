# A stored run without a velocity was called corrupt

**Found by** the testing of backup, restore and upgrades.

**How it showed.** f70ca5ab had trained SGD with `momentum = 0` and listed `momenta`. Both `predict` and `--from` ended in "no shard of version 6 holds moment.1.encoder.weight".

**Cause.** That release ignored such a list, and stored no velocity. Its fix made the list count, and so nodes required a velocity of every checkpoint. RMSprop lacked its mean and velocity in the same way.

**Fix.** Those moments begin at zero where a checkpoint has none. No damage can hide behind that, since a shard's digest covers all its tensors, and a parameter's moments lie in the shard of its weights. Such a run is still refused in place, and `--from` still refuses to turn momentum on.

**Test.** `a_velocity_that_was_never_stored_begins_at_zero_and_no_other_moment_does` in `crates/model/src/shard/mod.rs`.
