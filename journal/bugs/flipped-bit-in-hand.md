# B14: A bit that flipped in a thread's working rows was saved

| flips in a thread's scratch and tile buffers | before | after |
|---|---|---|
| 1,600 at random moments, in four jobs (the unit test) | 73 changed the gradient unseen | none |
| aimed from outside at floats that have just changed (`known/flipped_bit_saved.py`) | a wrong epoch within 20, and within 116 | none in 246, of which 156 were caught |

**Cause.** Values had checksums while they waited between passes, and none within a pass.

**Fix.** Every value in a pass has a checksum from the moment that it is made, which is checked after its last use (`node/src/block.rs`). A checksum taken
after an operation would bless a flip that came during it, so:

- Products, in both precisions, add up their results while those are still in registers. A gradient's tile buffer carries its checksum from strip to strip in the same way.
- Every other operation runs twice, and the checksum is the first run's. That also catches a processor's slip in those (K4).

**Test.** `no_bit_that_flips_in_a_threads_hands_changes_the_gradient_unseen` in `node/src/flipped_bits.rs`.

**Cost.** No bit changes. GCNII 8 x 256 on 200,000 vertices, as two partitions on one host of 32 EPYC cores with AVX2, in three turns each:

| seconds an epoch | before | after |
|---|---|---|
| float32 | 1.94 (1.88 to 2.08) | 2.00 (2.00 to 2.34) |
| int8 | 1.38 (1.36 to 1.42) | 1.64 (1.52 to 1.83) |

Both together took about a tenth more processor time. The planner's prices were not measured again.

**Tried again.** 46 random jobs of odd widths and sizes, in both precisions, with every kind of stash, on AVX-512, AVX2 and portable instructions, raised no false alarm and had the reference's bits. The unit tests of flips pass on AVX2 and on portable instructions too.

## The other buffers

The decoder of links, messages that read their edge and an 8-bit gradient's operands still had no guard. Going through every other buffer found more.

| buffer | guard |
|---|---|
| the decoder's tile; a formula's scratch, edges and gradient; attention's factors; a sum or maximum that builds up in memory; a tile's labels, loss, scores and share of a mean; clipping's norms | new: made twice, and compared by a hash (`model/src/twice.rs`). A sum of words would miss one flip that negates two results |
| an 8-bit gradient's operands, weights packed in 8 bits, a total as it becomes a row | new: filled twice, with the first filling's checksum |
| a frame of rows, scales or maxima, before the link's checksum is taken and after it is checked | new: a checksum from the source until the link's is taken, and the link's again after use |
| the negatives, lists of rows to fetch, a hand-off's note, tallies after their last reduction | new: checksums from where they are made to their last use |
| embeddings' rows, moments and gradients | had them. Each step is now made twice too, as a row has no replica, and mirrors' copies are compared with their owners' |
| Muon's buffers | ran twice, and are now compared by a hash |
| running statistics, dropout's masks, hand-offs' matrices, spilled tiles | had them |
| delta coding's references | need none: a sum would disagree with the checksum that it came with |
| a shard in an agent's hands | its checksum is taken first, and then its digest is held to the node's |

| flips aimed from outside at floats that have just changed, on two partitions | before | after |
|---|---|---|
| links | a wrong epoch within 4 | none in 91, of which 40 were caught |
| `GINEConv` | a wrong epoch within 44 | none in 177, of which 73 were caught |
| learned embeddings | not run | none in 197, of which 84 were caught |
| int8 | not run | none in 228, of which 51 were caught |

**Tests.** `node/src/flipped_buffers.rs` strikes a thread by a signal, in whatever lists of floats it holds at that moment: the decoder, messages, labels, Muon, and the stack of an 8-bit
gradient. None of 9,000 flips passed unseen. Another test flips a frame. Each test failed when its comparison was taken out.
Jobs that overflow, with links, edges' features, attention and Muon, still end as `diverged`, and one with subnormal features raises no alarm.

**Cost.** No bit changes. Processor seconds an epoch, for 20,000 vertices of 256 columns on two partitions, in one turn on a loaded host with AVX-512:

| GCNII | in int8 | GCN with embeddings | links | `GINEConv` | GAT |
|---|---|---|---|---|---|
| 0.58 to 0.61 | 0.39 to 0.45 | 0.41 to 0.45 | 0.83 to 1.15 | 0.64 to 0.86 | 1.49 to 2.74 |

The planner counts that work twice, and the copies: a tally for each thread, and a tile's rows for a formula's gradient.

**Tried again.** Reading found one buffer that the table above overstates. The clipping factor had no checksum, though a stage may wait long before it passes that on, and a note of squares had none
between its making and its sending. A note now has a digest from before it is made until it has gone, and takes over from the link's checksum on arrival (`Note` in `node/src/handoff.rs`).
What is left of the factor is one number on the stack during the step. More tests now aim at the other guards, and each failed with its comparison taken out:

| of 1,000 strikes at | attention's factors | a tile's share of a mean | a mean | a norm |
|---|---|---|---|---|
| unseen without the comparison | 5 | 80 | 65 | 256 |
| unseen with it | 0 | 0 | 0 | 0 |

Three more flip one bit of a note, of each list of rows to fetch, and of a mirror's embedding. The tests of norms and notes call the guards directly, not through a training step.

## A processor that errs and recovers (K4)

Known bits were computed only as an epoch ended. Each thread now computes them after its first task in every routine, and every 10 ms while it works (`node/src/arithmetic.rs`).
`a_processor_that_errs_for_a_whole_batch_and_then_recovers_is_caught` was expected to fail, and passes.

**What is left** is a shorter slip, or a flip in a register or in a few words of the stack. `a_processor_that_errs_for_a_moment_within_a_product_is_caught` rounds wrongly for 20 µs, and is expected to fail.

- **An invariant cannot show it.** The sum of a product's row equals `x (W 1)` only up to rounding, which is hundreds of last places. A wrong last bit is inside that, and grows into another run.
  In int8 the integers do have an exact invariant, but the scaling that follows has none.
- **Making products and plain sums twice was tried.** It took an epoch from 0.54 to 1.12 processor seconds, and from 0.38 to 0.87 in int8, and still 25 of 300 slips passed, against about 150.
  A slip can cover both runs of a short operation, and sums over tiles were still made once.
- **No check on the same processor can be complete.** One that errs on certain numbers errs alike both times, and passes any test on other numbers.

Only another machine can tell. That is `recompute_every = 1`, which trains each epoch again on another plan.

### Two more checks

**An exact total for 8-bit products, which is kept.** The left rows are added up, and that one row is multiplied too. Its total must be that of all the integer sums
(`due_total` in `kernels/src/int8/product.rs`). The second way uses other numbers, so it can also show a multiplier that errs only on certain ones.

| of 1,000 strikes at the integer sums in a register | caught | unseen |
|---|---|---|
| a product, before | 0 | 506 |
| with the sums counted as their loop ends: a product, and a gradient | 420 and 134 | 102 and 236 |
| with each counted as it is scaled | 498 and 489 | 1 and 0 |
| the same on AVX2 | 293 and 403 | 0 and 0 |

`a_wrong_integer_sum_in_an_8_bit_product_is_nearly_always_caught` was seen to fail without it. No bit changes. It adds 30 to 45% with VNNI, and up to 11% with AVX2, to the time of a product or a gradient of 256 x 256 x 256, as
the best of several turns on a very busy host. Products were about an eighth of an epoch. A whole one was not timed, and the planner's prices were not measured again. It catches none of the test's slips in rounding, which strike floats.

**Tried again.** 6,000 random products and gradients on each of the three instruction sets, with overflow checks on, had up to 20,011 rows or none, 131,072 inner steps or 70,001 columns, and full, tiny, huge, infinite and NaN entries. None raised a false alarm
but those of random bits, on AVX2: a NaN whose low byte is 0x80 rounds to -128, which that code cannot negate. No sound run has one, since arithmetic makes NaNs with a low byte of zero, features and weights must be finite, and missing labels are masked.
Six int8 jobs have the bits of 71335d2 on all three sets. The check takes 512 bytes of stack and no heap. Its test passed 30 times of 30 on a very busy host, with one flip unseen in about 24,000, and now also fails if no strike hits.

**Known bits after every task, which is not kept.** Of 1,000 slips, 190 passed, against 391. But a test takes about 100 µs, and a slip that is shorter than a task can always fall between two.

No exact check of this kind is left. A float product rounds at each step, and a sum over neighbours rounds each term before it adds them, so neither is linear, and only making every rounding again would check them.

A label that flipped past the last class ended the node with a panic, and so failed the test of messages in about one run of four. It now spoils the loss, and is
caught like any other flip (`a_label_that_has_flipped_past_the_last_class_spoils_the_loss`, which was not run without the fix).

### Checking on another machine by default

Only `recompute_every = 1` would catch a single slip, so that was tried as the default. It is not kept. These are five epochs of GCNII 8 x 64 on Pubmed, on two emulated machines of a busy host, in three turns:

| | processor seconds | seconds |
|---|---|---|
| no checks | 3.2 to 3.5 | 5.8 to 7.5 |
| every epoch checked | 8.5 to 9.7 | 19.9 to 24.8 |

A larger job would pay less for its restarts, but never under twice. And the wrong epoch would still be saved: a check comes afterwards, and needs `stratum train`, without which it holds two epochs on disk for each that waits.
Checking before the save needs a second set of nodes that vouches for each epoch, which halves the cluster. That was not built.
