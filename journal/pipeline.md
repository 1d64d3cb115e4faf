# The pipeline: is it full, and can its stash grow?

The schedule is PipeDream's 1F1B, in `crates/plan/src/schedule.rs`. A stage's actions are a fixed list, so the
number of batches that it has stashed is known before it starts, and their matrices are allocated then. A slow stage
makes its neighbours wait, and nothing else. What delay does to learning is in [staleness.md](staleness.md).

## How many batches a stage holds

The first rule was the textbook's: `min(k + 1, stages from here on)`. It is right with no more stages than batches
in flight, which is all that had been timed. With 32 stages at staleness 7 on 16 real machines, the planner
predicted 19 s a batch and the run took 75. The first 25 stages all held 8 batches, and two neighbours that hold the
same number can only take turns, so those 25 worked as one stage. The bits were right, so no test had noticed.

Since 25e6a9e the number falls evenly from k + 1 to 1. The same job then took 13.5 s a batch (predicted: 14.7; this
run had two threads a node, the first had one), and its nodes' budgets add up to 74 GB instead of 93. A unit test
now counts the schedule's ticks.

## Eight stages, a core each

`benchmarks/pipeline_fill.py`: GCNII 64 x 64 on the stand-in at a tenth of its size, 8 layers a stage, each node
pinned to a core, every batch saved. The aim is 6 times staleness 0.

| host | staleness 7 over staleness 0 |
|---|---|
| VMs of 8 virtual cores, which also ran the agents and etcd; before 25e6a9e | 5.95, 5.83, 5.93 |
| the same, after | 6.69, 5.91, 5.70 |
| an idle host of 32 virtual cores, at 90fb1e4 | 6.08 |
| one VM of 8 virtual cores, with the agents and etcd, at 02765c5 | 5.69, 6.32, 7.03 |

On the small machines the median was 5.9, and is now 6.3, which is within the spread of the runs. With cores to spare, the
one run made just reached the aim.

The trace of the 6.69 run says where the rest of 8 goes. Milliseconds a batch in stage 3, which is typical:

| | staleness 0 | staleness 7 |
|---|---|---|
| aggregation | 1,072 | 1,312 |
| row-wise work | 648 | 710 |
| taking hand-offs in | 36 | 74 |
| waiting for a neighbour | 12,272 | 172 |

So the pipeline is full: every stage was busy 91 to 94% of the time (85 to 91% in the three earlier runs). The
larger loss is that the same work takes 19% longer when all eight cores do it at once, and most of that is in
aggregation, which waits on memory. On those VMs a lone core does 180 GFLOP/s and each of eight does 100, so they
seem to be hyperthreads. The waiting has two causes. The first stage also has the encoder, and with exactly as many
batches as stages there is no slack, so any stage's hiccup travels round to all of them.

## The hard case

GCNII 32 x 32 on the full stand-in graph: 2 partitions by 32 stages, staleness 7, activations kept in memory, 64
nodes capped at 1.60 GB on 16 real machines. The planner budgets 1,582 MB for the fullest node.

| | batches | fullest node after batch 1, 8, 100 | of its cap | seconds a batch | oldest version | stalls |
|---|---|---|---|---|---|---|
| as it comes | 103 | 1,543.5, 1,544.8, 1,544.8 MB | 97% | 13.5 | 7 | 0 |
| stage 20 throttled throughout | 108 | 1,545.5, 1,545.5, 1,545.6 MB | 97% | 19.9 | 7 | 0 |

No node went above 98% of its own budget. The links were the limit, which is why throttling cost so little: in the
last batch the throttled stage worked for 5.7 s, and its neighbours for about 1.

At a cap of 1.25 GB the job is refused with exit code 3 before any node starts, and offered 1.60 GB, a width of 24
or staleness 4. The two runs have the same hash at every epoch that they share. Neither was compared with the
reference, for want of time; the same grid was, on a graph of 17,000 vertices, for 50 batches with 20 of them
throttled. A slow disk was not tried. `benchmarks/pipeline_memory.py` runs the case on one host, and
`tests/test_pipeline.py` has a small one.

**Wrong guess: recomputing would be the way to fit it.** With one layer a stage, `stash = "recompute"` needed
2.39 GB and `"keep"` 1.55. There is no earlier layer in the stage to recompute from, so it stashes the layer's
inputs, two matrices, where keeping stashes one.

## What looking at the timeline found

- Bytes were counted from one report to the next. At staleness 7 the first epoch got eight batches' forward passes
  and the last got nothing, which showed as an empty traffic matrix. Each action's bytes and seconds now go to its
  own epoch.
- Waiting for a neighbour to take a hand-off was counted as receiving one. Each wait now names its stage.
- Once row-wise work was fused into exchanges, forward and backward passes looked the same. A pass is now one span
  with its exchanges inside it.
