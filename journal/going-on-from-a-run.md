# Going on from a run

**Other settings get a new run, which inherits the old one's epochs.** `train --from RUN` copies them, and `--salvage` is the same option.

| way | optimizer state and history | a job has one history | cost |
|---|---|---|---|
| export, and start from `initial_weights` (before) | lost | yes | none |
| change the settings in place | kept | no: a machine that comes back may hold the same epoch with other bits | a history of settings in every assignment, and in the reference |
| keep each old arithmetic behind a flag, as `two_digits` did | kept | yes | a second path for every change, and no other rate |
| **a new run that inherits** | kept | yes | one copy of the kept epochs |

The second way was not built. Nothing here was timed.

## The problem

A user could not lower the rate and continue. A build that changed a job's bits, or harmful rounding, also cost the optimizer's state.
`--salvage` already copied epochs into a new run, but only for the same job, and only after a wrong epoch.

## What may differ

A checkpoint has the same tensors in any precision, and the rate is a function of the epoch. So a setting is refused only if it changes which tensors there are, what they mean,
or how the best epoch was chosen. The check starts from the keys that resuming compares and takes some away, so a new key is refused until someone decides otherwise.
A module is known by its signature, parameters and loss, since its operations also depend on its first weights. So its dropout may change, though a built-in model's may not.

## Inherited epochs are never trained again

They would come out otherwise, and be marked as wrong. The run's subject records the last of them. `recompute_every` starts after it, and `verify --recompute` refuses them.
`--redo-lost-epochs` was a third way to train them again, so the coordinator knows that epoch too, and fails rather than start below it.
The submitter offers no epoch 0 of its own making, since the new job's first weights may be others.

## A trial that did not see a change

5da45716 left frozen layers in float32. The [trial](bugs/resume-under-other-arithmetic.md) of a large module uses a stand-in that has none, so such a run would have resumed in place with other bits.
The trial now also records whether that rule changes any type in the job's own tape.

## One arithmetic

With `--from`, the path for runs without second digits has gone, with its three ways of finding out how a run began. Such a run is refused in place.
`two_digits` stays in a stored model as a record, by which nothing computes. It is the only sign of such a run, since the trial's few steps never need a second digit, and it is part of the job's id in manifests.
