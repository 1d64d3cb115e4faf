# A spare from another rack took the traffic between racks past the plan's bound

**Found by** the audit of promises, where epochs sent 28.5 MB against the plan's 16.0.

**Cause.** The bound was for the machines as they were first placed.

**Fix.** A spare may come from any rack, take any place, and be followed by others. So wherever one is possible, the bound is all the bytes between nodes.
Planning again at each takeover would keep it tight, but needs `train`, which may not be attached.

**Cost.** On real machines the figure is a looser one. No choice of the planner's depends on it.

**Test.** `test_the_bound_holds_with_a_spare_from_another_rack` in `tests/test_racks.py`.
