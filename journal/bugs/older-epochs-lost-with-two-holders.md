# An older kept epoch was lost with its two holders

**Found by** the [checks of the promises](../promise-checks.md).

**How it showed.** Two machines were destroyed together. The run went on, but a kept epoch that was neither the latest nor the best could not be exported, and `verify` failed while it was kept.

**Cause.** Only the latest epoch and the best had a third holder.

**Fix.** Where three machines train, an epoch gets a third whole copy once it is neither. Its local shards stay until that is synced, so it is never on fewer than three machines. A spread epoch keeps the three shares that it was saved with.
Plans count the room, and `verify` tells of a missing third. Epoch 0 gets one only if the run took it over from another, since `stratum train` makes any other again, with the same bits.

| design, on paper | why not |
|---|---|
| keep the local shards of every kept epoch | Each is then stored once for every partition. |
| keep them on one machine for each stage | Heartbeats would list the checksums of thousands of epochs, and leavers would need a second kind of hand-over. |
| three whole copies before the commit | Saving would wait for a copy that local shards give for nothing. |

**Cost.** Kept epochs take half as much disk again, and each saved epoch is sent once more, after it is saved. Learned embeddings are sent no more than before. [Stored runs](third-holder-refuses-stored-runs.md) get only what fits.
Two trials of [full disks](hand-over-fills-disks.md), on 60 and 70 MB, are now refused. On 90 and 94 MB both trained on. The time that the third copy takes has not been measured.

**Test.** `every_kept_epoch_is_on_three_machines_at_all_times` and the next in `crates/simulation/tests/keeping.rs`, and `test_an_older_epoch_outlives_its_two_holders_and_verify_sees_a_missing_third` in `tests/test_keeping.py`.
