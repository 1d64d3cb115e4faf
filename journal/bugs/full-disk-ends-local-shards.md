# A nearly full disk kept no local shards, in silence

**Found by** the testing of promises.

**How it showed.** A worker's disk had room for its node's shard and not for the local copy. The run saved on with no stall, and the latest epoch was lost with its two holders.

**Cause.** An error of writing local shards counted as a damaged shard and not as a fault of the disk, and no save waited for them.

**Fix.** An epoch is committed only once a third machine has each stage. A disk that refuses local shards is named in a stall, and its probe is as large as they are. A disk for which nodes keep failing is now waited for as long as any other before the run shrinks: the first fix had the machine given up after a few seconds.

**Cost.** A commit waits for the fastest local shard of each stage, which is written while the holders copy.

**Test.** `a_disk_that_refuses_local_shards_is_named_and_no_epoch_is_saved_without_them` in `crates/simulation/tests/keeping.rs`.
