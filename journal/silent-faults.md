# Catching a flipped bit

**The problem.** Comparing a stage's replicas catches less than it seems to. A flipped weight on one node spoils that
node's share of the gradient, the shares are added, and every replica takes the same wrong step. They agree. With one
partition there is nobody to compare with at all.

## What guards what

| data | guard | checked |
|---|---|---|
| weights of every version, moments | a digest made at each step | before the next step, after an evaluation, against the shard, between replicas |
| the same, during a step | a checksum of what the step read and wrote | after the new digest is made |
| packed weights | the same sum of words as their source | after each pass |
| gradients and losses being summed | running totals in each block | when a thread hands them in, and around adding the replicas' |
| a finished gradient | a checksum | after its step |
| every matrix that a pass or an exchange writes | a checksum for each tile, which travels with hand-offs | by the next pass that reads it |
| a matrix that an exchange has read | the same | before it is written over, or when the routine ends |
| spilled tiles | a checksum in memory | when read back |
| partial sums | the total's 64-bit checksum must be the sum of its parts' | each round of an exchange |
| grids, hubs' sums, attention's scalars | a checksum | when the exchange ends |
| edge lists, vertex records | a digest made at loading | before each epoch is vouched for |

## Wrong guesses

The first version guarded only the weights, the stash and the partial sums, as those are where the bytes are. Flipping
bits from outside, 8 of each kind, got a wrong epoch saved 4 times: once through a transposed copy of a weight, once
through a matrix between passes, and twice through the graph. What matters is everything that waits. d256432 guards
all of those, and dropped the stash's own mechanism for the general one.

Each later round of flips found what the last had left:

- **An exchange's input was sealed, and never checked.** It is read in no order, and then dropped. Reading it again
  would cost a sweep of the matrix. But whoever writes over it next must fetch it anyway, so the seals now stay on it
  in the pool (d841868).
- **Wide sums were checked in their low 32 bits only** (b33464d). Found by reading, after one flip got through.
- **A digest that is made afresh blesses whatever is there.** A step checked the old digest, did its work, and made a
  new one. At staleness 7 that window is a fair share of a small job's time, and a flip in an old version was used
  once and dropped before replicas compared. 2 of 300 flipped weights were saved so. 636e023 carries a checksum
  across the step, and holds loaded weights to the digests found when their shard was opened.

The [audit](audit.md) has the shares caught.

## Cost

A trial build turned the checksums of matrices and partial sums off in every second epoch, and each epoch with them was
held against its two neighbours. GCNII 4 x 256 on the stand-in, at 10 x 1:

| | pairs | cost |
|---|---|---|
| 32-bit checks of sums, on 22 cores | 15 | 2.5% ± 1.0 |
| 636e023 | 19 | 3.6% ± 0.5 |
| **82afaa1** | 17 | **2.0% ± 0.5** |

The second checked a round's old rows in one sweep, which only waited for memory. The third checks each row just before
its sum is made, while the terms are on their way. The weights' digests and the binned sums' totals stayed on
throughout, and are not in these figures: a whole optimizer step is under 0.1% of the main job, and binned sums 2%.

## Where it ends

Nothing is computed twice, so a processor that multiplies wrongly goes unseen. So does a bit that flips in a thread's
scratch or trays during the milliseconds that one tile takes, in a partial maximum, or in a grid before its exchange
has begun. Recomputing a sample of tiles on another machine would catch a processor that is often wrong. It is not
built.
