# The best epoch lost its third holder for good

**Found by** the testing of promises, and of leads.

**How it showed.** The machines with local shards of the best epoch were replaced, or those shards rotted. `verify` passed, and the epoch was later lost with its two holders.

**Cause.** Local shards were ordered only for a new epoch, and nothing made up for those that went.

**Fix.** `coordinator/placement.rs` has one rule for copying and removing. The latest epoch and the best get a third whole copy whenever local shards do not cover their stages, and a leaver waits for it. `verify` tells of the lack, for epochs whose record says that they were saved with a third holder, so stored runs still pass.

**Cost.** A pipeline with one partition on three machines or more now copies each epoch three times. Plans had counted that room already, as local shards.

**Test.** `the_best_epoch_gets_a_third_holder_again_when_its_local_shards_leave_or_rot` in `crates/simulation/tests/keeping.rs`, and `tests/test_keeping.py`.
`the_former_best_keeps_its_third_holder_though_the_plan_has_room_for_no_older_epochs` holds the best epoch under an earlier definition of the score to the same.
