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
| a finished gradient | a checksum, taken as it is rounded | after its step |
| every matrix that a pass or an exchange writes | a checksum for each tile, taken as its rows are finished or arrive | by the next pass that reads it, and at both ends of a hand-off |
| a matrix that an exchange has read | the same | before it is written over, or when the routine ends |
| spilled tiles | a checksum in memory | when read back |
| partial sums | the total's 64-bit checksum must be the sum of its parts' | each round of an exchange |
| partial maxima, grids | a checksum that follows each change | when the round or the exchange ends |
| hubs' sums, attention's scalars | a checksum | when the exchange ends |
| an epoch's loss and scores, clipping's squares | a digest | whenever they are next used |
| edge lists, vertex records, the loss's scales | a digest made at loading | before each epoch is vouched for |
| the stage's program, the optimizer's settings, the seed | a second copy | the same |
| the processor | each kind of kernel on known numbers, on every thread (0.1 to 0.4 ms) | the same, and when a node starts |

The rule is that no value waits unguarded, for the network or for its turn. Its checksum is taken when it is made, and
checked after its last use.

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
- **The same mistake was in five more places** (302f279, eca9a00). Grids got their digest only after two all-to-alls,
  and mirrors' rows their seal only once the last partition's had come. Partial maxima, finished sums and a loss that
  awaited its report had none. The last was shown by a flip, and the others by reading. One flip in 270 "among sums" had
  got through before. Which of these it hit is not known.

## Who is blamed

Catching a flip is not enough: a machine that keeps being blamed is replaced, so it must be the right one.

- Rows that flipped just before a hand-off were found by the receiver, which blamed itself. The sender now checks each
  tile right after sending it, while it is in cache, and sends the seals last.
- A flipped exponent in one replica's weight makes every replica's step overflow, and the first to speak blamed the
  learning rate. Now every node checks its weights and seals whenever a generation fails, and what it finds outranks
  an overflow. A flip that no check sees can still overflow, so the first overflow's message says that it is tried again,
  and why.
- The audit has twice seen such an overflow, in a step. Running the checks sooner would not name a machine: a step comes
  only after every replica has checked every matrix of its batch, and the gradient's own checksum outranks the overflow.
  So those flips were most likely in a thread's scratch or trays, which nothing guards. We tried to provoke one with 200
  flips of the exponent's top bit in the stash. 109 were harmless and 91 caught, and none overflowed.
- One of those 91 was found by two nodes at once, and the stall's `machines` had only the first, which was the healthy one.
  It now has all that found something, and the reason gives each one's finding.
- A flip in a frame of partial sums, between its packing and its CRC, is still found by the receiver alone. So is one
  in a frame that has half arrived, which looks like damage on the link.

The [audit](audit.md) has the shares caught.

## Cost

A trial build, which was not kept, turned checks off in every second epoch, and each epoch with them was held against its
two neighbours. GCNII 4 x 256 on the stand-in, at 10 x 1:

| | checks turned off | pairs | cost |
|---|---|---|---|
| 32-bit checks of sums, on 22 Xeon cores | of matrices and sums | 15 | 2.5% ± 1.0 |
| 636e023, Xeon | the same | 19 | 3.6% ± 0.5 |
| 82afaa1, Xeon | the same | 17 | 2.0% ± 0.5 |
| **eca9a00**, EPYC | all but two | 48 | **2.1% ± 0.4** |

The second checked a round's old rows in one sweep, which only waited for memory. The third checks each row just before
its sum is made, while the terms are on their way. The last is of six runs, whose own means went from 0.7% to 3.5%. The two
that stayed on are the digest made at each step, which is under 0.1% of the main job, and the binned sums' running totals,
which are a small part of a kernel that takes 2%. With one stage there is no hand-off, so the sender's check is not in it.

Nor is the processor's test. On one EPYC core, over 2,000 calls, it took 116 us: 62 for dropout and the exponentials, and 40 to draw its
inputs, which are now drawn once. An earlier timing gave 0.4 ms.

## Where it ends

A processor that goes wrong and stays wrong fails its test before the epoch is vouched for, if a thread is then on the bad
core and the test's numbers show the fault. No real work is computed twice, so one that errs only now and then goes unseen.
So does a bit that flips in a thread's scratch or trays during the milliseconds that one tile takes, and the audit has
seen that save a wrong epoch. Those buffers change with every instruction, so a checksum before and after each would
leave the instruction itself open. They are a few hundred kB a thread. Comparing mirrors' rows with their owners', or
recomputing a sample of tiles on another machine, would catch a processor that is often wrong. Neither is built.

The rows in a thread's hands have since been [guarded too](bugs/flipped-bit-in-hand.md).
