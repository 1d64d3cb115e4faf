# Messages that read both ends

**Decision.** A row of edges stays a sum of products while it can. At the first step that leaves that form it becomes one formula for each edge, which reads the target's part as a second input.
The target's gradient is one more sum of messages, over the same edges.

| way to the target's gradient | new in the nodes | a hub of any size | outcome |
|---|---|---|---|
| each source's owner sends it back, summed by target | an exchange | needs its own bound | not built |
| the target's owner fetches its sources' rows | a sweep | sources' rows cross the cut | not built |
| a formula from `[target, dy]` to that gradient, summed as any message is | nothing | by partial sums, as before | chosen |

The tape writes that formula from the one that it already had for the way back. So it has the same bits on every plan and is budgeted, with no new rule. It pays by computing each edge's message once more.

Models that had the cheap form keep it, and their bits. The others run at the speed of formulas, which has not been measured for them against PyG.
One GATv2 layer of 2 columns on a star of a million edges, in two partitions, gave the reference's bits with a peak of 105 MB under a cap of 400 MB.

## What came with it

| by itself | how | gives |
|---|---|---|
| a learned maximum | the winners are the edges that equal it, as for ties | `EdgeConv`, `PointNetConv` |
| edges chosen by value | the set remembers its mask, and sums and maxima apply it | thresholds |
| a uniform number for each edge | 16 of dropout's tosses, as its bits | `dropout_edge` |
| a computed table of relations | the row is looked up first, if every row is the same function | CompGCN |

`frac(a(u) + b(v))` would have been a cheaper draw. It was not built, as two vertices would then drop their common neighbours in the same pattern, shifted.

In the check against torch no toss is lost, so `dropout_edge` keeps every edge there. A test with the same draws covers the rest.

## What is left

`add_remaining_self_loops` keeps the last of a vertex's loops. A dataset knows which that is only by weight, so weights computed from `edge_attr` are refused there.
