# Bytes between racks passed the plan's bound if each stage had a rack

**Found by** the sweep of random jobs on the last build, at seeds 940186 and 940188.

**How it showed.** An epoch sent 5,236 bytes between racks against a bound of 5,108, and 8,940 against 8,224. On 20 vertices in four partitions the excess is 288 bytes in float32 and 480 in int16, whatever the width. No bit is wrong.

**Cause.** The bound counted only the matrices that stages hand on. It left out the numbers in their notes: a square for each layer and a factor for clipping, and the harm of rounding.

**A sibling.** `bytes_between_nodes` lacked the same, and the header of each frame of a matrix after its first. With one partition nothing else hides that, and three stages on one machine passed it by 136 to 552 bytes.

**Fix.** `Layout::noted_bytes` is added to both bounds. It is kept out of the times, so no choice of a plan by time changes.

**Test.** `test_the_bound_holds_if_each_stage_has_a_rack` and `test_the_bound_between_nodes_holds_for_hand_offs_alone` in `tests/test_racks.py`.
