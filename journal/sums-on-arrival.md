# Sums are added as they arrive

**Decision.** An exchange no longer goes in rounds, each of which needed a frame from every peer. Each link carries its list of sums in large frames, any thread adds a frame
when it arrives, and a chunk of rows is finished when it lacks nothing. [The exchange](../docs/exchange.md) describes it. The rounds are deleted, and were last in b704d41e. No bit changes.

**The goal of three times the speed is not met.** The gain is about 1.15 on 128 machines, and none is shown on 11.

| job | rounds, s an epoch | on arrival | turns |
|---|---|---|---|
| the main job on 128 machines, 128 x 1 | 53.8 | **46.7**; 59.3 and 62.3 before the wider windows | one run each |
| the main job on 11 machines, the planner's choice | 71.5, 73.2; 84.7, 91.9 | 97.5, 93.1; 98.3, 90.5, on 10 machines | two |
| the same on other machines, once the planner kept all 11 | 136.3, 134.0 | 81.9, 94.1; 180.3, 94.6 | new, old, new |
| the first machines, pinned to 11 x 4 | | 73.1 without delta coding, 83.9 with it | one run each |
| 8 layers on 11 machines, both delta-coded | 18.9, 18.9; 20.3, 19.3 | 19.0, 19.1 | |
| one host, 4 layers, 128 x 1 | 12.9 (12.2 to 13.3) | 11.0 (10.4 to 11.3) | three |
| one host, 8 layers, 11 x 1 | 11.07 (10.5 to 11.3) | 11.23 (10.8 to 11.3) | three |
| the same in int8 | 7.91 (7.8 to 8.6) | **8.86** (8.85 to 9.2) | three |

The machines are virtual, with 4 cores that have AVX2, and their network runs through tunnels. `benchmarks/on_machines.py` ran the jobs, and `where_time_goes.py` made the tables.
The same build's epochs differ by a fifth, and at times twofold, from one quarter of an hour to the next, so single runs show only large differences. The rows of one host are from an early build, on a quiet host.
All runs of the main job have the same weights: 96d8e6bf after epoch 2, and 70934b2b after epoch 3.

## The questions for separate machines

One host cannot show tunnels that take the cores, or hosts that pause a machine. On 11 machines of 4 cores: how much faster is the new exchange than the
release's, in turns, with the same hashes? What does each of its parts gain, and what is left between it and the bare all-to-all?

Frames shrank with the partitions, so only many machines can show what large ones gain. On 128, as 128 x 1: how much faster is it, and where does an exchange's time go now?

## On 11 machines, the slowest machine's cores are the limit

We had guessed that the machines waited for each other's rounds. They wait for one machine, whose cores are slower, and which hardly waits at all. These are shares of the cores, in percent, over two epochs of the main job:

| | nodes' code | their system calls | agents, etcd | tunnels | stolen | idle | s an epoch | limit |
|---|---|---|---|---|---|---|---|---|
| rounds, 11 x 4: all machines | 33 | 6 | 2 | 23 | 5 | 32 | 88.3 | 52.8 |
| the slowest | 40 | 7 | 4 | 27 | 8 | 14 | | |
| on arrival, 10 x 4: all machines | 39 | 5 | 2 | 18 | 5 | 31 | 94.4 | 49.8 |
| the slowest | 49 | 7 | 4 | 24 | 6 | 10 | | |

The limit is the time that a bare all-to-all, with no other work, takes for the busiest machine's bytes. It carried 203 to 257 MB/s. So the rounds were within twice the limit here, and no exchange of these bytes could be three times as fast.
Half, 90% and all of the machines finish a phase within 0.1 s of each other, as every exchange holds them together. The exchanges' tails fell from 0.81 s an epoch to 0.07, and the reduction from 0.16 s to 0.05.

| change, on 8 layers | time of an exchange, within 2 to 4% | kept |
|---|---|---|
| frames of 19 rows, and not about 370 | +16% | no |
| a sender stays only a little ahead of its own work, and does not send all that it can at once | -3.5% | yes |
| 1 MB unsent in each socket | -2% | no, as it is within the noise |
| reading sockets before all other work | +4% | no |
| no Rice code | 0% | no |

**Fewer bytes did not buy time.** [Parking](parking.md) makes room for delta coding, which cuts 129 GB to 100. But the coding takes 5% more of the cores in all, and on these machines the cores are what is short.
The run without it also had the memory to give the slow machine 0.87 of a share, so its 73.1 s against 83.9 is both effects together.

**Parking also led the planner astray.** With it the job fitted 10 machines, so the planner left out one that its probe had found slow. The others then had no room to relieve the one that really was. Those are the slow runs of the first table.
A plan that both parks and leaves a machine out must now be 8% faster on paper.

With that (17184c62), it chose 11 x 4 in both runs on another cluster, and sent 96 and 105 GB for the rounds' 139. But there the network slowed down all along, and hosts stole 12 to 15% of the cores:

| run, in order | s an epoch | bare all-to-all before and after, MB/s | epoch over its limit |
|---|---|---|---|
| on arrival | 88.0 | 199, 175 | 1.89 |
| rounds | 135.2 | 159, 128 | 1.53 |
| on arrival | 137.4 | 107, 61 | 1.22 |

The means are 1.2 times apart, which fits fewer bytes on a slow network. With such drift that proves nothing, so a fourth run was stopped before its first save.

## On 128 machines, one late link sets an exchange's end

| s, in the run of 46.7 s | half | 90% | last | nodes' code, % | system calls | agents, etcd | tunnels | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|
| start | 38.74 | 38.81 | 38.96 | 0 | 2 | 4 | 5 | 3 | 86 |
| forward | 24.79 | 24.80 | 24.84 | 9 | 2 | 1 | 12 | 3 | 72 |
| backward | 21.88 | 21.89 | 21.93 | 12 | 3 | 1 | 14 | 4 | 66 |
| reduction and step | 0.20 | 0.25 | 0.31 | | | | | | |
| the same with rounds | 3.62 | 3.79 | 3.88 | 2 | 2 | 1 | 10 | 4 | 82 |

The busiest machine sends 1.78 GB, and the bare all-to-all carried 81 to 116 MB/s. The limit is 15.8 s, so the epoch takes 2.96 times that; with rounds it took 3.2 times.
The cores are still idle 69% of the time, and nearly all of that is waiting for peers. A typical exchange takes 728 ms, and the slowest 1% take 1,406.
Half of the gain is the reduction: gradients now travel during the backward pass, and each replica adds up one share.

| ms from an exchange's start | first machine | half | 90% | last | last, before the wider windows |
|---|---|---|---|---|---|
| has all exponents | 35 | 92 | 105 | 144 | |
| has all scales | 89 | 147 | 164 | 228 | |
| has made its last frame | 159 | 227 | 276 | **650** | 875 |
| has added its last frame | 279 | 466 | 616 | 702 | 918 |
| has finished | 679 | 737 | 752 | 802 | 1,021 |

Nine in ten machines have made all their frames after 276 ms. Then all wait for one sender, since its late sums hold up a few totals, and every machine mirrors some of those.

- **The first run was slower than the rounds.** Windows shrink with the number of links, to 128 kB here. Two partitions shared a community, so their link carried many times the usual, and one of them lost 48% of its cores to its host. That link ended half of the exchanges.
- **So the links that carry most get wider windows,** from a fixed number of spare ones. The next run took 46.7 s for 60.8. Other machines had their cores stolen in it, so not all of that need be the windows' doing.
- That run guessed a link's load from the sums that come the other way. The late sender that remained, with 47% of its cores stolen, sent far more than it got. A sender now widens its window by its own count. **This has not been timed on separate machines.**

## One host, and int8

One host has no late links, so there the design can only cost. A round added all peers' sums to a chunk while it was in cache. Now each frame touches totals that are spread over many rows. That shows in int8, whose other work is small.
These trials were in commit 4153b911, on a branch `trial-locality`. Neither exists any longer, so the code of the three that were not kept is lost, and only their figures remain:

| change | int8 | kept |
|---|---|---|
| of the frames that have arrived, add the one whose last row is first | -2.4%; nothing in float32, or on 128 machines | yes |
| that, and only one thread adding at a time | -4.5% | no: one thread might not keep up with a large node's links |
| prefetching totals for writing | -1% | no |
| frames of 128 rows | slower | no |

## What stands in the way

1. **Uneven machines.** At both sizes one slow or robbed machine sets the pace. It needs a smaller share.
2. **The bytes, and what the tunnels take for them:** a quarter of the cores on 11 machines. The bare all-to-all also halves its rate from 11 machines to 128.
3. **The exponents and scales,** which take 147 of an exchange's 737 ms on 128 machines before any sum can leave. Some sums now leave on [guessed scales](guessed-scales.md).

Products for the weights' gradients do not yet fill the waits either. Int8 and larger graphs have not been timed on separate machines with this exchange.
