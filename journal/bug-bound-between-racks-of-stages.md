# Bytes between racks pass the plan's bound if each stage has a rack (open)

**Found by** the sweep of random jobs on the last build, at seeds 940186 and 940188.

**How it shows.** An epoch sent 5,236 bytes between racks against a bound of 5,108, and 8,940 against 8,224. On 20 vertices in four partitions the excess is 288 bytes in float32 and 480 in int16, whatever the width. No bit is wrong.

**Cause,** by reading. Where no stage is spread over racks, `bytes_between_racks` in `crates/planner/src/prediction.rs` counts only the rows that stages hand on. It leaves out what else they tell each other, such as sums for clipping and the harm of rounding.
Without `clip_grad_norm` the first job kept its bound.

**Why it stays.** No fix was tried, as it was found last, and costs only a few bytes.

**Test.** `test_the_bound_holds_if_each_stage_has_a_rack` in `tests/test_racks.py` is expected to fail.
