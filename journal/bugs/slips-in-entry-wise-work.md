# Slips of the processor passed where 075f0b3 had caught them

**Found by** the review of what the work on speed had given up ([chains](../fused-passes.md), [sums](../sums-in-registers.md)).

**Cause.** 075f0b3 did all but products and plain sums twice, so that no checksum would bless a flipped bit. Checksums that are taken in registers made that needless for flips, and the second turn was dropped. But it had caught slips too.

**Fix.** These are done twice again, and compared: chains of entry-wise work, rounding and rescaling, finishing a total, plain sums whose width is no multiple of 16, and the adding of weighted terms and messages.
A chain often writes over what it reads, so its first turn stores only what it reads later, and it is cut where that is not enough (`fused::is_repeatable`).

| of 1,000 slips of 20 µs in a batch of 3 layers | 075f0b3: caught | unseen | now: caught | unseen |
|---|---|---|---|---|
| GCNII x 64 | 207 | 476 | 380 | 361 |
| the same in int8 | 344 | 452 | 279 | 318 |
| the same in float32, with weighted edges | 356 | 436 | 334 | 282 |
| GCN x 100 | 241 | 457 | 310 | 413 |

The other slips changed nothing. Of those that were caught or did harm, 43 to 54% are now caught, against 30 to 45%, and more in each line. Each figure is of one run of `count_the_slips_that_a_batch_catches`, with both builds side by side on a busy host.
f70ca5ab was not counted. Slips in products and in other plain sums [still pass](flipped-bit-in-hand.md#a-processor-that-errs-and-recovers-k4).

**Cost.** No bit changes. That work takes up to twice its time. Odd widths give back much of the 1.4 to 1.5 times that they had gained, and are no longer summed in bands. The planner's prices were not measured again.

**Test.** `a_processor_that_errs_for_a_moment_within_entry_wise_work_is_caught` in `node/src/flipped_buffers.rs`, which is of chains. The other second turns show only in the count above.
