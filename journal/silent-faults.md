# Catching a flipped bit

**The problem.** Comparing a stage's replicas catches less than it seems to. A flipped weight on one node spoils that
node's share of the gradient, the shares are added, and every replica takes the same wrong step. They agree. With one
partition there is nobody to compare with at all.

## What guards what

| data | guard | checked |
|---|---|---|
| weights of every version, moments | a digest made at each step | before the next step, after an evaluation, against the shard, between replicas |
| transposed weights | the same sum of words as their source | after each pass |
| gradients being summed | a running checksum | before replicas add them |
| every matrix that a pass writes | a checksum for each tile, which travels with hand-offs | by the next pass that reads it |
| spilled tiles | a checksum in memory | when read back |
| partial sums | the total's checksum must be the sum of its parts' | each round of an exchange |
| edge lists, vertex records | a digest made at loading | before each epoch is vouched for |

## Wrong guess

The first version guarded only the weights, the stash and the partial sums, as those are where the bytes are. Flipping
bits from outside, 8 of each kind, got a wrong epoch saved 4 times: once through a transposed copy of a weight, once
through a matrix between passes, and twice through the graph. What matters is everything that waits. d256432 guards
all of those, and dropped the stash's own mechanism for the general one. The [audit](audit.md) has the shares caught
since.

## Cost

The checksum kernels take about 4% of the samples in a profile of the main job. Most of that is the check at the start
of a tile, which is also the first touch that brings the tile from memory and would otherwise be paid by the next
instruction. In cache a tile's checksum takes about 2 us, against some 900 us of work on it in each layer. We did not
time a build without them, so the true cost lies between those figures and is not shown to be under 3%.

## Where it ends

Nothing is computed twice, so a processor that multiplies wrongly, or a bit that flips in the microseconds that a value
spends in a thread's scratch, goes unseen. So does a flip in the matrix that an exchange is reading, once its tile has
been checked. Recomputing a sample of tiles on another machine would catch a processor that is often wrong. It is not
built.
