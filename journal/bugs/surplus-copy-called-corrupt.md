# `verify` called a copy corrupt while it was being removed

**Found by** the testing of clients' histories.

**How it showed.** A run was resumed with fewer copies, and a `verify` that ran meanwhile called dozens of sound epochs corrupt.

**Cause.** A copy is moved into `incoming/` before it is removed, so that no reader finds half of it. An agent removes that folder when it starts. Until its first fetch the move failed, and the copy was deleted where it lay.

**Fix.** The folder is made first. Local shards go the same way.

**Test.** `a_copy_leaves_its_place_in_one_step_also_after_a_start` in `crates/simulation/src/disk.rs`.
