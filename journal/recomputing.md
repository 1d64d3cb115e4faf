# Training an epoch again

**Decision.** A recomputation is a prediction with another plan. The run's own nodes load epoch N - 1, train, and hand their
shards to the submitter instead of vouching for them. The coordinator has no code for it.

| way | serves runs too large for one machine | needs on real machines | can harm the run |
|---|---|---|---|
| the reference, from epoch N - 1 | no | nothing | no |
| a second run, in a folder of its own | yes | a second agent, store, etcd and tile cache on each | only by memory |
| going back to N - 1 and saving N again | yes | nothing | it replaces a saved epoch |
| **a prediction with another task** | yes | nothing | no: a prediction cannot commit |

Only the last was built. The others fail on their face, and there was nothing to measure. It inherits what predictions have:
every launcher, restarts after a crash, spares, and fetching the base epoch to machines that lack it.

## What is compared

The weights' hash would miss a fault in a moment, which shows only an epoch later. Shards' digests add up to the same number
wherever stages are cut, so the whole state is compared whenever epoch N is still on disk. A test with a learning rate of zero
and a forged `betas` holds this: the weights agree, and the check fails.

One difference does not say which side is wrong, and to condemn a week's run for a flip in the check would be a fault of its
own. So a difference is tried once more, on a third plan.

## Which other plan

A bad processor gives the same wrong answer only on the same tiles, so other partitions expose it wherever they are placed, and
they also expose a bug that depends on the cut. But a large job may fit in one way only. The last resort is the same plan with
each node on the next machine, which is the one that holds its spare tiles.

## Every so often

Training in legs that end at each check would be the simplest, and would always check the very epoch that is due. But machines
train on when `stratum train` is gone, and with legs a closed laptop would idle them at the next check. So the submitter pauses
a run that is under way. With short epochs the run is some way past the due epoch by then, and may have pruned its base, so the
latest epoch is checked in its place. A check that cannot be made, as when a machine is lost, is put off with a warning, and the
run's own recovery takes over.

What is missing is a way back. A run with a wrong epoch fails for good, as `epoch_saved` may appear only once for each epoch,
and the user goes on from an export, without the optimizer's state.

## Measured

GCNII 32 x 128 with Muon on the stand-in at a tenth, as 3 x 2 on three separate machines of 8 cores, took 6.2 s an epoch. Checks
on 2 x 2 after epochs 5 and 10 agreed, and each delayed the next saved epoch by 13 s. Afterwards `verify --recompute` took 12 s
on 2 x 2, and 11 s on 3 x 1.

At first the other plan was made during the pause. On a large graph that would idle the cluster for minutes, with nobody telling
of stalls, so it is now made while the run trains on.
