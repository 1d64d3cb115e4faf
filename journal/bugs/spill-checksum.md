# B1: Bad bytes from the spill disk were saved as a wrong epoch

**How it showed.** Two sectors that changed places, or two opposite flips, passed unseen (`splits/spill_checksum_is_a_plain_sum.py`).

**Cause.** A spilled tile was guarded by the sum of its words, which is meant for single flips in memory.

**Fix.** It is guarded by 32 bits of XXH3. The other uses of the plain sum all guard memory, and nothing that is read from a disk.

**Test.** `sectors_that_change_places_on_disk_are_found` in `node/src/spill.rs`.

**Cost.** A hash in place of a sum, over a tile that is in cache, beside a direct read or write of it. It was not timed alone.

**Tried again.** 46 random jobs of odd widths and sizes, in both precisions, with every kind of stash, on AVX-512, AVX2 and portable instructions, raised no false alarm and had the reference's bits.
