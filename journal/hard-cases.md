# The hard cases: a deep pipeline through faults, no communities, and giant hubs

## The questions

One host with 32 cores cannot answer these. 1,024 nodes starve each other there, and its network is its memory.

1. Do the four promises hold with 32 stages and 8 batches in flight on 1,024 nodes, through a pause, a cut, a destroyed machine, a blackout, and stops?
2. At the main job's width, do those stashes stay within the plan's bound, and what does such a pipeline cost?
3. How much slower is the main job on a graph with no communities, or on one whose hubs touch half of the edges? Does the planner foresee it, and does one machine then carry the traffic?

The smallest cluster for that has 32 working machines, two spares and two submitters, of 4 cores each.
