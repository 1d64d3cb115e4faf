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

**What is left (K4).** A product that a processor gets wrong in its registers has a right checksum. Only computing it again can show that exactly, since a float32 invariant
holds only up to rounding, and a wrong last bit grows into another run. So it would double the products' time, which is what `recompute_every = 1` does on request.
`a_processor_that_errs_for_a_whole_batch_and_then_recovers_is_caught` shows it, and is expected to fail.

Muon's orthogonalisation is now made twice, which doubles its time. No test aims a flip at it, as its buffers live only for that moment.
Two kinds of work keep their own buffers and have no such guard yet, and running each piece twice is still to be tried: messages that read their edge, and the decoder of links.
So do the rounded copies of an 8-bit gradient's operands, which are 20 kB on the stack.

**Tried again.** 46 random jobs of odd widths and sizes, in both precisions, with every kind of stash, on AVX-512, AVX2 and portable instructions, raised no false alarm and had the reference's bits. The unit tests of flips pass on AVX2 and on portable instructions too.
