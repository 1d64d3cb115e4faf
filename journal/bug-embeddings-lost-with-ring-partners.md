# Learned embeddings were lost with any two neighbours

**Found by** the testing of promises.

**How it showed.** Two of five machines were lost together, and no trained epoch could be exported.

**Cause.** A spread epoch has no local shards, so each shard was on just two machines.

**Fix.** Each shard of the latest epoch and the best is on three, before the commit. The third copy is trimmed when the epoch is neither. A shard's writer is now worked out from the grid, since the earlier estimate left uneven shares after trimming.

**Cost.** Each machine sends its rows twice for a saved epoch, and not once, and writes three shares for two. A plan had counted a third share on every disk, for a lost machine's. It now counts that on shared disks too, for about four epochs. So a stored run that is planned anew on a shared disk with less than that to spare is refused, until room is freed or `keep_epochs` is lowered.

**Test.** `embeddings_of_the_latest_epoch_and_the_best_outlive_any_two_machines` in `crates/simulation/tests/keeping.rs`.
