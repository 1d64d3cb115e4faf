# D23: Lowering `keep_epochs` freed nothing on a full disk

**How it showed.** The run stayed stalled after the advice was followed (`saving/lower_keep_epochs_on_full_disk.py`).

**Cause.** The setting came into force with the next record, for which there was no room.

**Fix.** While any disk refuses writes, the present setting decides what is past keeping.

**Test.** `a_lower_keep_epochs_frees_a_full_disk` in `simulation/tests/storage.rs`. It fails with the fix taken out (seen).

**Cost.** Until the next epoch is saved, `verify` may miss epochs that the last record still keeps.
