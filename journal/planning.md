# The search, the budget and the price of a plan

For the stand-in on 44 nodes there are some 170 grids, each with 8 thresholds for hubs, several placements and numbers
of threads, and for each of those many ways to cut the layers and to stash them. One exact count takes a pass over
49M edges. Planning is part of start-up, and has to fit a node's cap.

## Estimate everything, count only the winner

One pass draws about 6,500 vertices with their neighbours, favouring high degrees. The code that counts a whole graph
then runs on the sample, in 6 ms against 100-300 ms. On the stand-in its rows came within 1.5% of the exact count at
every threshold, except with no hub split (12% low at 44 partitions).

It failed on the flat graph, with an earlier order of the vertices: 60% of the naive split by estimate, 77% by count.
The estimate cut the order into equal runs, and the real partitions did not resemble them. So once a number of
partitions has been placed, its other thresholds are estimated with the real owners. It also took every partition to be
the mean one, so on 50 real machines a runner-up seemed 19% faster than the counted winner. The first count that turns
out slower than its estimate now teaches its unevenness to the others, and the gap fell to 1%.

No plan is accepted on an estimate, and a node refuses to load if its counts differ from the plan's.

## What made the search slow

The planner has no model of memory. It compiles the stage's real program and asks for the budget that the node would
allocate. That cannot drift, but each question costs a compilation. The stand-in on 44 nodes, on a busy host:

| | CPU | peak memory |
|---|---|---|
| move layers between stages for every threshold, placement and number of threads | 32 s | 830 MB |
| move them for two layouts a grid, and try the others with the same lengths | 13 s | 690 MB |
| keep only 100 MB of programs | 19-24 s | 320-430 MB |
| bound a grid by its even stages' strain, so that grids short of memory are never fitted | 10 s | 290 MB |
| the same with later changes to the compiler and the budget | 5-7 s | 270-360 MB |

Bounding the cache doubled the time, until the better bound stopped most of the questions from being asked. The last
rows took 1.8 to 5 s of wall time, and 4.5 s on two cores.

## Random jobs at the tightest cap

`tests/test_plans.py` draws a graph, a model, an optimizer, a staleness and some pins. It lowers the cap until a byte
less is refused, and the disk to what the plan spills. Then it trains, evaluates, kills a node in every third job, and
predicts. We ran 300 jobs before passes were fused into exchanges and 150 after.

No node met its cap or spilled more than planned; spill files had exactly the planned size. The nodes' address space
stayed 12 to 17 MB below the budget, whatever the job. (One reading of 2.2 GB, under a cap of 267 MB, was of a killed
node's process number, presumably reused. The test now checks whose it is.)

| budget, in the 300 | jobs | budget over resident peak |
|---|---|---|
| under 100 MB | 272 | 1.44 to 3.8 |
| 100 to 250 MB | 22 | 1.14 to 1.55 |
| above | 4 | 1.05 to 1.13 |
| 1 to 2 GB, the stand-in on real machines | | 1.02 to 1.03 |

**The aim of 15% is missed below about 300 MB.** The gap is a steady 26 to 44 MB: the cap is on address space, which
counts the program's code whether it is resident or not. The allowance for the process was a guess of 59 MB; the first
23 jobs all left 40 MB unused, so it is now 38.

Seven of the 450 jobs failed, none by exceeding a limit:

- Four missed the 3% on bytes, all at width 5, by 3% to 8%: the loss's sums, frame headers and tiles' checksums were
  not counted. They are now.
- One was refused at the very cap that its plan needed. **Wrong guess: more recomputation always takes less memory.**
  Matrices of different widths make the last way of a family larger than an earlier one, so bisection missed it.
- One was refused at the disk that its plan needed, 49 kB short. Moving one layer at a time had found a local minimum.
  For a while the test tolerated that. The next section has the fix.
- One never finished planning. The leader's split had been counted, yet its grid's best plan for that split alone was
  worse, so it was counted again for ever. Each turn now counts something new or ends the search.

The engine's counters were held to the kernel's once, in a network namespace: 6,423,102,864 bytes in four epochs by the
events, and 6,457,982,238 on its loopback (+0.5%), which includes headers, etcd and the copies of each epoch.

## Never refusing what fits

A user who sets the cap to what a plan says it needs must get a plan. Random jobs found the search failing at that too
seldom to learn from: once in 95 descents of the cap. So we enumerated every grid, threshold, cut and way to stash for
400 small jobs, and asked the search for each pair of memory and disk that no plan beats in both: 2,523 pairs.

| before a refusal | pairs refused |
|---|---|
| count the five best grids' splits if they miss by under 2%, and move one layer at a time | 85 |
| count every split that might fit, and pack its stages from the first; skip a cut whose even stages all miss | 19 of the first 964 |
| skip no cut | 8 |
| **also try ending each stage just before the head** | **0** |

**Wrong guess: fewer layers never need more memory.** A stage in the middle holds what it receives and what it hands
on, GCNII's residual included, so it can need more than a longer one that ends with the head or just before it. Within a
family of stashes memory does not fall strictly either, and bisection could end on a way that spills more than it need.

In 150 random jobs, the plan at the tightest cap was then accepted at its own memory and disk.
Refusing the stand-in took 8.2 to 21.8 s of processor time before, and 8.2 to 23.8 s after (four jobs, one run each).
This is still no proof. A split is passed over if it would not fit with two thirds of its estimated mirrors, and
packing gives up on a stage after three lengths that do not fit.

## Tiles on the disk

A real machine's disk holds its partitions' tiles, the rows of their mirrors, and a spare of its neighbour's tiles. The
planner used to take twice the mean partition from what may be spilled, and accepted a plan whose tiles alone did not
fit. It now counts the fullest partition, with a block wasted for each stretch of a sparse file, and refuses. Tiles in
runs waste less, so with very few features the charge is about twice the tiles' bytes. Tiles left from an earlier grid
count as free space, though nothing removes them.

## Prices, and the one speed that scales them

The prices have since been fitted anew: see [prices.md](prices.md). This section and the next are about the earlier ones.

Time is a sum of counted work times prices (`prices.rs`), fitted to `benchmarks/calibration.py` by least squares on the
logarithm of the error, with a product's price held at 1. Left free, that price fell to 0.5, which no product can
cost; widths up to 256 cannot tell it from the price of a word.

The hard part was the probe that scales them to a machine:

| the probe | what it gave |
|---|---|
| best of 30 short products, one thread | the same plan at 16 to 29 s on a busy host |
| median over all cores at once | 100 or 185 GFLOP/s at random, on an idle virtual machine |
| the same with pinned threads and a barrier | no better: predictions off by -55% to +18% on one graph |
| **best of any of 8 threads, which stop one by one** | 168.6 to 168.8 in six calls, at a load of 150 |

**Wrong guess: measure under the conditions of training.** Virtual cores share hardware as the hypervisor pleases, for
longer than a probe lasts. Only the best case is a property of the machine. What contention costs is now fitted: with n
cores busy, each is slower by n to the power 0.28. A constant factor, fitted on 8 cores, was 35% too fast on 32. Two
machines are thin evidence for a power law, and it will be too gloomy on hardware whose cores share nothing.

Counting the exchange's rounds for the model also showed a fault in the engine: a fused layer of Cora had two rounds, so
two busy threads. Smaller rounds for small graphs took its epoch from 190 to 140 ms on a busy host.

The final fit has errors of 13% (root mean square) over 27 plans on the 8-core machine, and 14% over 29 on the 32-core
host, whose other work we took for four cores.

## How well it predicts

`benchmarks/prediction.py` trained GCNII 8 x 256 on 12 nodes of 1 GB, on each graph's chosen grid and 7 or 8 others, on
8-core virtual machines. It ran with the prices before the last fit (d279a08). The last two columns apply the final
prices to the same runs, afterwards. No fit used any of these runs, nor anything like `web` or `ratings`.

| graph | chosen plan's time | behind the fastest | all plans' times | final: behind | final: all times |
|---|---|---|---|---|---|
| web (directed R-MAT) | +1% | 11% | -1% to +23% | 8% | +1% to +20% |
| ratings (bipartite) | +1% | 9% | 0% to +30% | 1% | -5% to +24% |
| stand-in at a tenth | -3% | 1% | -9% to +14% | 8% | -4% to +18% |
| flat at a tenth | +4% | 20% | +4% to +39% | 0% to 20% (a tie) | +10% to +43% |
| Pubmed | -12% | 0% | -22% to -8% | 0% | -19% to -2% |
| Cora | +12% | 2% | -6% to +21% | 2% | +3% to +50% |

Bytes were within 0.01% for all 50 plans. As run, every chosen plan's time was within 25%, but two of six were more than
10% behind the fastest. With the final prices the chosen plans of Cora (+42%) and the flat graph (+33%) miss the 25%:
the last fit traded accuracy on the small machine for the large. There, the stand-in job, which no fit used, is predicted
at 39.6 s and took 42.2; at 8 layers, 9.9 s and 11.6.

When the exchange was rebuilt ([all-to-all](all-to-all.md)) the host was too noisy for a new fit. The calibration's
plans of several partitions had become up to 28% quicker than predicted, so three figures were moved by hand (64a8071):
a socket's byte from 23 to 19, straggling from 0.2 to 0.12, and a link's share from 0.7 to 0.8. The stand-in job is now
predicted at 33.3 s, and took 33.3. The table above was not run again.

## Traffic of the chosen plans

Counted by the planner, for 44 nodes of 2 GB on 11 machines; the first row was also run. This was before partial sums
were packed, which took that row to 15% (243 GB).

| | grid | share of the naive split | busiest machine |
|---|---|---|---|
| stand-in, emulated on one host | 10 x 4 | 18% (289 GB) | 1.01 |
| stand-in, one stage pinned | 44 x 1 | 25% | 1.07 |
| flat graph, 100 Gbit/s | 11 x 4 | 34% | 1.00 |
| flat graph, 1 Gbit/s, no disk (earlier prices) | 11 x 4 | 34% | 1.00 |
| flat graph, 1 Gbit/s, a fast disk | 3 x 2 | 39% | 1.00 |

The last was a surprise. Each stage's partitions share a machine, so no exchange crosses a link at all, and the six
nodes spill what they cannot hold. It leaves 38 nodes idle and is predicted 13% faster than 11 x 4. A plan on few nodes
is held to the naive split of as few, so one like it can be above 40% while it moves the fewest bytes. It then warns.

At 5ae1bea and at 35e8be3 the first row was counted again: 10 x 4, and 243 GB of the naive split's 1.61 TB, or 15%. That
needs the host to have about 90 GB free. With 69 GB the planner chose 19 x 2, at 18%. Neither count was also run.
At 8 layers on the same grid (671685f) the nodes sent 76.600 GB, where 76.602 were counted.

## The stand-in job on few nodes

`benchmarks/small_clusters.py` makes this table.
One run each at a93f898, on the 32-core host. A build shared the host with the second, and the end of a test run with
the third, so their times are upper bounds. Every run saved the same hashes, and the first two epochs' are the
reference's.

| nodes of 2 GB | grid | layers recomputed | spilled | fullest node | seconds an epoch |
|---|---|---|---|---|---|
| 44 | 10 x 4 | 0 | 0 | 1.906 GB | 42.2 |
| 16, no disk | 16 x 1 | 21 | 0 | 1.959 GB | 70.4 |
| 8, with 3 GB of disk each | 8 x 1 | 27 | 7 | 1.945 GB | 75.2 |

The last two peaks were 2% under their budgets.
