# What a machine's pace is

**Decision.** Cores are judged only by their computing, for the work that the planner prices. A link is judged only by the lateness in which it stands out.
An epoch is taken to last the cube root of the sum of the cubes of the busiest cores' and the busiest link's times, and the shares are those that make it shortest. [The first rule](shares-follow-speed.md) added computing and lateness. No bit changes.

**Moving tiles is 1.37 times as fast as `replan = false`** when one machine of eight runs at half speed, and another every eight epochs. It keeps 81% of the undisturbed rate by the median, where the goal was 78%. One turn of three missed that.

| three turns | `replan = false` | default |
|---|---|---|
| slowed: s an epoch, the mean of 24 | 8.71, 8.73, 8.32 | **6.10, 6.33, 6.34** |
| undisturbed, just before: the mean of 8 | 5.44, 5.10, 5.42 | 4.93, 5.25, 4.83 |
| the rate kept | 62.5%, 58.4%, 65.1% | **80.7%, 82.9%, 76.1%** |
| the slowed run's moves, where 3 would do | none | 4, 5, 4 |
| the undisturbed run's moves, in 10 epochs | none | 2, 3, 2 |

That is `benchmarks/goodput.py FOLDER shares_healthy shares_slowness_moves` at cf57b657, with `replan = false` added to its job for the first column, which ran first in each turn.
The host was an EPYC of 32 virtual cores that ran nothing else, and they waited under a second a turn for real ones. All twelve runs have the same hashes, and none stalled or took a new plan. The reference was not run.

- **The gain is far beyond the noise, but the margin over the goal is not.** Undisturbed epochs took 4.0 to 6.7 s even on this host. Against the fastest undisturbed run, the three turns kept 79%, 76% and 76%.
- **One move relieves the slow machine,** to a share of 0.39 to 0.53. The epoch of a change takes 7.5 to 10.4 s, and the next 5.0 to 6.6. The pauses took 0.12 to 0.33 s.
- **An undisturbed run is not left alone.** Each took 12% to 18% of one machine's tiles and gave them back within three epochs. No cost shows, since the two columns' ranges overlap.
- **This is a kind case.** Each change comes just after a save, and the links have no cap. On 11 separate machines, [moves neither gained nor lost](final-figures.md#moving-tiles-neither-gains-nor-loses-on-11-machines).

## Against the first rule

**The second rule makes fewer moves and gives a recovered machine its tiles back, but a gain in speed over the first is not shown.** The rules ran the same trial in turns, with the same hashes.

| | first rule | second rule |
|---|---|---|
| 8 machines: s an epoch | 6.8, 6.5, 6.5 | 6.0, 6.4, 6.6 |
| its moves, where 3 would do | 10, 12, 11 | 4, 9, 11 |
| the moves of an undisturbed run, in 10 epochs | 1, 0, 0 | 0, 2, 3 |
| 4 machines: the rate kept | 93%, 59%, 64% | 62%, 56%, 74% |
| its moves, where 3 would do | 8, 8, 7 | 5, 7, 4 |
| the recovered machine's share, six epochs later | 0.65, 0.78, 0.63 | 1, 1, 1 |

Both hosts were too noisy to judge the goal of 78%. On the first, the undisturbed run went on beside the other and took 5.2 to 6.7 s an epoch, so both rules seemed to keep an impossible 87% to 99%.
On the second, other work moved an undisturbed epoch between 1.8 and 4.5 s.

By the traces below, moving tiles can gain about a tenth on 11 separate machines, and no more.

## Where the rest went

These are the seconds of one forward pass on four machines of one core, of which one is stopped half of the time. The first rule was in force.

| | share | computing | lateness | the pace that it read | computing for its share, over the others' |
|---|---|---|---|---|---|
| a sound machine | 1 | 1.14 | 1.23 | 1 | 1 |
| the slow one | 1 | 2.12 | 1.96 | 1.7 | 1.9 |
| a machine that has recovered | 0.73 | 0.88 | 1.21 | 1.3 | 1.05 |

We had blamed fixed costs. Those are only a tenth of a partition's work. **The lateness was at fault:** sums arrive all through an exchange, so everyone's is about as long as the slowest machine makes it, whatever their share.
A slow machine was thus relieved in two or three moves, and one that had recovered came back in as many or never.

The main job on 11 machines had two more causes. These figures are the planner's, for links of 250 MB/s and an epoch of 55.5 s, when one partition gives tiles to the ten others.

| its share | before | with recounts | and with no slack | rows that a taker receives |
|---|---|---|---|---|
| 0.9 | not tried | 56.9 s | 56.8 s | 2% more |
| 0.75 | no move at 0.7 | 60.5 s | 58.0 s | 8% more |
| 0.4 | 62.5 s | 62.5 s | 61.4 s | 18% more |

- **A small move often failed, and spoiled all later ones.** The count found a taker a few hundred rows too full. Its room was then cut for good, from 11% to under 2%. It now gives up more mirrors, and the edges are counted again.
- **A taker could pass its share by 6% to keep a community whole,** and then set the pace. That slack lost in every case, and is gone.
- **Room is dear.** An owned row takes the memory of three mirrors, so a taker's bytes rise at least twice as fast as its share. On the real machines the takers grew by 8% to 11%, which cost their links most of what the slow cores gained.

We also let the giver keep all its mirrors. That saves the takers 1% of their rows, but leaves it 0.58 of its work at a share of 0.4, for 0.46.

## How cores and links add up

The traces of three runs on 11 real machines have nine forward passes. In each, the busiest machine computed for 23 to 36 s, and the pass took 28 to 41.

| if the pass is | the links' time that follows, at the plan's bytes |
|---|---|
| the sum of both | 3 to 7 s |
| the greater of both | 24 to 41 s, and most where a machine was slowest |
| **the cube root of their cubes** | **19 to 28 s** |
| measured: bare TCP with the same bytes | about 22 s |

With the cube, the best shares would have turned a pass of 32.7 s into one of 29.7. The first rule's moves took 1.3 to 3.3 s, and it made one after every epoch.

## What failed

- **Charging each machine its work's part of the common waiting** relieved a machine at half speed in one move too. But it cannot see that the takers' links are full, and a slow link looks sound once it is relieved.
- **Taking all of the busiest machine's waiting for the links' time** moved nothing in a small job whose node was stopped four fifths of the time. Such a node oversleeps, so its waits are now divided by its pace. And more bytes cost only as far as the planner's bytes explain the links' time.
- **Believing every recovery at once.** Where an exchange's work fits between two stops, the stopped node seems fast, and tiles went back and forth. After a relapse a recovery must now last twice as long.
  A stop that falls wholly into waits is still not seen, and only a share of nothing would help there.

## The pause

These are milliseconds of processor time in the mean node, with 128 partitions of the stand-in graph and 1.4 million mirrors.

| reading the plan | indexing its mirrors | reading mirrors' rows | routes | delegated edges |
|---|---|---|---|---|
| 24 | 34 | 68 | 44 | 22 |

The agent also thinned all mirrors meanwhile, which takes 30 to 90 ms for half as many. It now does that before the offer. The pause is the slowest machine's, which runs at a third of the speed, and includes touching the matrices.
So we expect it to stay above 0.5 s on 128 machines. To get below that, a node must keep its mirrors' rows and its matrices through a move, and the budget has no room for those beside the loading.

## A plan for 105 of 127 machines

We had laid that to a loss. The log shows a plan for speed, which dropped 22 machines that were being robbed just then, and took them back seven epochs later.
Where tiles can move, no plan now drops machines that the others have the room to relieve. A share of nothing does the same, and is undone with no restart.
