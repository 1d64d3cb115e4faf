# A flipped bit in a sender's graph was first laid to the receiver (open)

**Found by** the [checks of the promises](../promise-checks.md), in one of 55 flips.

**How it shows.** One `stalled` event names the machine that received the sums. The next, 0.1 s later, names the one whose graph had changed. No wrong epoch is saved.

**Cause.** The receiver finds that a total disagrees with its parts' checksums, and cannot tell whose fault that is. The sender reads its graph through only once its generation has failed.

**Why it stays.** Two cures were weighed, and neither built. Checking the graph before each exchange would read it once more for every layer. Holding the report back until all nodes have looked
needs a word from each that it has found nothing, and would delay every report of a flipped bit by the slowest of them.

**Test.** `a_flipped_bit_in_a_senders_graph_is_laid_to_the_sender` in `crates/simulation/tests/errands.rs` is expected to fail. It scripts the order in which the two nodes speak, and flips no real bit.
