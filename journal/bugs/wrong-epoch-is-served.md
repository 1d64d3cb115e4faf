# B11: An epoch that was proved wrong was still served

**Shown by** `known/wrong_epoch_is_served.py`.

**Cause.** `verify --recompute` recorded nothing, and only `train` read the verdict of `recompute_every`, from the log, while that key was set.

**Fix.** The verdict goes into the assignment, and so into the run's folder and onto every machine. `export`, `predict`, `verify`, `status` and `train` all ask
`Verdicts::require_trusted`. A `train` that finds the mark while machines may still be training stops those first. The mark goes only when the same epoch is trained again and
comes out as saved, since a bad machine can spoil both attempts of a check.

The way back is a new run, `train --salvage OLD_RUN`, which gets the checkpoints and records up to the last good epoch and arrives at the reference's bits. Going back within the run
was rejected: all of recovery rests on a run having one history, and any old disk could bring the wrong one back. The earlier advice, `initial_weights`, lost the optimizer's state and the schedule.

**Tests.** `test_wrong_epochs.py`, whose three tests fail without the fix, and a unit test in `verdicts.rs`.

**Cost.** A marked epoch cannot be exported at all. If a wrong epoch had become the best, the best before it may be gone, and the new run warns of that.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.

**Tried again.** `--salvage` from a run with one rotted copy, killed at four points and run again, reached the reference's bits each time.
