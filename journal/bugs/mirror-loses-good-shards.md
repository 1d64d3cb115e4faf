# Resuming under Slurm erased the last good copy of a shard

**Found by** the testing of leads.

**How it showed.** Two mirrors each had one bad shard. On new hosts one machine replaced its whole mirrored share before the other had fetched from it.

**Cause.** A new host took nothing from a share that was partly bad.

**Fix.** Each side gets every good shard that either has.

**Test.** `the_good_shards_of_a_partly_rotten_share_reach_a_new_host` in `crates/cluster/src/disk/mirror.rs`.
