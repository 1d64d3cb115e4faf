# On short disks a stale pipeline waited for ever at an evaluation

**Showed** in `tests/test_disks.py`, at seed 5 of its random jobs, beyond the two that the suite runs. With staleness, several stages and room for only one unsaved
epoch, the run stalled at its first evaluation with "no work moves", again after each restart. It came in with the fix of [E3](disks-not-planned.md).

**Cause:** the first stage waited for an epoch to be saved before it began the next. But a later stage evaluates only once its last gradient has been taken, and the
stage before takes that after the next epoch's first forward pass. `epochs_in_flight` rounded that batch down to no epoch. With `save_every` above 1, the wait was also
for an epoch that is not saved, which only the present one could satisfy. Gradients that fit a link's window hid both.

**Fix:** a pipeline that evaluates has at least one epoch in flight, and the wait is for a saved epoch before those.

**Test:** `test_a_stale_pipeline_that_waits_for_each_save_gets_through_an_evaluation`. Both its cases failed without the fix.

**Cost:** such a job is counted one more checkpoint in the stores and two in the outboxes. With `save_every`, nodes may run one checkpoint further ahead, which plans already counted.

**Tried again.** Four more stale pipelines ran on their least disks, with and without evaluations and clipping, with `save_every = 3`, `keep_epochs = 1` and `patience`.
All ended with the reference's bits. `recompute_every` [did not fit](checks-fill-the-disk.md).
