# An epoch's time on separate machines

**Decision.** Besides a link's rate, the probe measures its round trip, and the processor time that the kernel and any tunnel take for each
byte. That time is added to the nodes' own, three times over for the first 32 MB of an exchange. Each exchange also waits eight round
trips, and one connection carries at most 560 MB/s.

We compared models on 36 runs, with each run's real bytes and probed rate. They were on two sets of ten virtual machines of 4 cores, with links
of about 400 MB/s or capped at 1 Gbit/s. They had six graphs, 2 to 20 partitions, both precisions, and epochs of 0.6 to 6 s. The last column is the
stand-in job on 11 other machines, whose epoch takes 48 s.

| model | root mean square error, in logarithms | within 20% | the stand-in job |
|---|---|---|---|
| a norm of computing and sending, as before | 64% | 6 | |
| their sum, with a fitted share of the link | 39% | 20 | |
| the longer of the link and of computing with the probe's processor time | 79% | 3 | |
| the old norm, with round trips and a connection's limit | 23% | 22 | |
| a norm of 2 with both, and three times the probe's processor time (e5790a7) | 12.5% | 32 | +39% |
| **the same, but three times only for an exchange's first 32 MB** | **13.4%** | **31** | **+10%** |

The constants were fitted to these very figures. The stand-in job is one point, with a rounded rate and bytes.

## Graphs that no fit used

These are GCNII 8 x 256 on 200,000 vertices and ten machines, with links probed, at e5790a7. Each is one run of four or six epochs. The cells have the
mean epoch's seconds and the prediction's error.

| graph | the planner's choice | 10 x 1 | 20 x 1 | 5 x 1 | 1 x 1 |
|---|---|---|---|---|---|
| directed R-MAT | 10 x 1: 1.49, +15% | 1.74, +11% | 1.85, +41% | 1.70, +31% | 2.66, -17% |
| bipartite ratings | 9 x 1: 1.07, +4% | 0.94, +3% | 1.51, -3% | 1.20, +1% | 2.29, +1% |
| power law, half of the edges mixed | 1 x 1: 2.24, +2% | 2.41, +22% | 2.91, +25% | 3.37, +12% | 2.04, +11% |

The choice had the fastest grid twice, and **was 14% behind once**, where the aim is 10%. The same grid run twice differed by 17% and by 10%, so single runs cannot settle that.
Four of the fifteen predictions miss 20%, all by being too long. An earlier build had run on these graphs too, and its plans for one
machine, all too long, were part of why we dropped the rule that a small machine is a slice of a crowded one.

On the R-MAT graph, four layers of width 128 were off by -10% (GAT), +8% (GIN), -14% (DeeperGCN, max) and -19% (DeeperGCN, softmax).

## The problem

Predictions on probed links were 19% to 41% short. We sampled every machine's processor times and interface four times a second.

- **The probe of a core sees nothing.** At its best every machine did 224 GFLOP/s, while the same partition took 1.2 to 2.3 s. What differs is the time that the host
  takes away, up to 1.5 of 4 cores, and it wanders from machine to machine within a minute. A fifth of a second on all cores varied by up to 56% from one try to
  the next. So speeds are left to [the run's own epochs](replanning.md).
- **Carrying costs 4 core-seconds a GB** outside our processes, in the probe, and 4 to 7 in a run on quiet machines. That is as much as the nodes took.
- **An exchange with next to no bytes takes 10 to 20 ms,** where a round trip takes 2.

## One machine of 8 cores

The planner had chosen 2 x 1 for the stand-in job, which was its slowest choice. We blamed the price of spilling. It was the price of not spilling: two partitions
have one connection each way, and waited 20 s for it. The disk's probe said 1 or 2 GB/s, and spills ran at 1.2 to 1.7.

| grid | predicted before | took | predicted with a connection's limit and new prices | took, on that later build |
|---|---|---|---|---|
| **1 x 1** | 66 | 82 | 83 | **75** |
| 1 x 2 | 80 | 92 | 87 | |
| 2 x 1 | 66 | 99 | 93 | |

## Wrong guesses

- **Cores that a node leaves idle carry its bytes for nothing.** With that in the model, the planner gave nodes one thread of four, and an epoch took 6.3 s in place of 3.9.
- **A machine that computes slowly carries slowly.** We first scaled both by its measured speed. A run then promised gains of 30% twice, and got none. At
  half speed a machine's epoch grew by just what its computing did, so the price of carrying is now in seconds (2607040 has the other way).
- **Small jobs tell the price of a byte.** They tell the price of an exchange's start. On the stand-in job the model gave 63 s for an epoch of 49, so the run's fit took the links for
  endless, and moved to a plan that took 62 s. No small job could have shown that, and we had run no other.

## Still open

- The two largest terms have one kind of network behind them. Nothing was measured on bare metal, or on more than 11 machines.
- Whether layers spill is settled before mirrors are chosen one by one, and is not looked at again. That cost the stand-in job 3% of its predicted time.
- A disk that slows after its first gigabytes is found only by the run's own epochs.
