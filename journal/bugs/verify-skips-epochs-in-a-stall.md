# In a stall, `verify` passed without reading the best epoch

**Found by** the record of clients' requests.

**How it showed.** With etcd paused, `status` gave epoch 7 as the latest and 6 as the best. `verify` passed though every copy of 6 was rotten.

**Cause.** It went by what the last committed record keeps, and epoch 8 was committed but not saved.

**Fix.** If a later epoch is committed, it asks again after its reading. If the run has surely saved nothing since, the saved epoch's record counts too.

**Cost.** One more round of questions on a run that trains.

**Test.** `an_epoch_that_is_only_committed_excuses_no_older_one` in `crates/archive/src/verify.rs`.
