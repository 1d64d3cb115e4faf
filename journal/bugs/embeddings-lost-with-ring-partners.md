# Learned embeddings were lost with any two neighbours

**Found by** the testing of promises.

**How it showed.** Two of five machines were lost together, and no trained epoch could be exported.

**Cause.** A spread epoch has no local shards, so each shard was on just two machines.

**Fix.** Each shard of the latest epoch and the best is on three, before the commit. At first the third copy was trimmed when the epoch was neither, and [now it stays](older-epochs-lost-with-two-holders.md). A shard's writer is now worked out from the grid, since the earlier estimate left uneven shares after trimming.

**Cost.** Each machine sends its rows twice for a saved epoch, and not once, and writes three shares for two. A plan had counted a third share on every disk, for a lost machine's. It now counts that on shared disks too, for about four epochs. That [refused stored runs](third-holder-refuses-stored-runs.md).

**Test.** `embeddings_of_the_latest_epoch_and_the_best_outlive_any_two_machines` in `crates/simulation/tests/keeping.rs`.
