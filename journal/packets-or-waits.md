# Packets or waits

**Decision.** Among many partitions a few *umpires* find all scales, owners with room give no credit, and links have a third of the heartbeats. [The exchange](../docs/exchange.md#many-partitions) describes it. No bit changes.
[Guessed scales](guessed-scales.md) are deleted, and were last in 78da0534.

**The gain is small: about 5% of an exchange in float32, and 4 to 14% in int8, each give or take 5.** It does not show in whole runs. We had expected 20%.

## The question for separate machines

On 128 machines int8 sends a quarter of float32's bytes, and takes nearly as long. Is the rest a cost for each packet, or for each wait? One host has no tunnels and no robbed cores.
So 128 machines of 4 cores ran bare all-to-alls of several shapes in turns, with a throwaway program of one thread. Their hosts took a median of 8% of their cores, and up to 40%.

| bare TCP, three turns | ms a round | ms of the mean machine's processor |
|---|---|---|
| two machines, one packet each way | 1.2 to 1.5 | 0.4 |
| **all to one machine and back** | **18 to 20** | 1.6 |
| **300 bytes to each of 127 peers** | **43 to 67** | 32 |
| the same with one connection for both ways | 49 to 73 | 29 |
| the same by UDP, which has no acknowledgements | 40 to 42 | 17 |
| the same with a thread that never sleeps | 52 to 58 | 76 |
| the same in two hops, through a grid of 16 by 8 | 29 to 30 | 12 |
| the same in three hops | 27 to 39 | 9 |
| 55 kB to each, which is one packet here | 96 to 126 | 62 |
| 134 kB to each, as an exchange's sums | 178 to 231 | 155 |
| the same through the grid | 448 to 483 | 280 |
| **an exchange's four hops, with no work** | **390 to 516** | 280 |

**It is both.** Any wait for all 128 takes 18 ms, and a packet with its acknowledgement takes the processor as long as 55 kB do. So two thirds of what the tunnels take is for packets, and the two hops for scales are a quarter of the bare exchange.
The engine had about seven packets on each link in an exchange, one of them a heartbeat.

## What did not help

| tried on those machines | result |
|---|---|
| Cubic or Reno in place of BBR, whose pacing we suspected | The four hops took 484 to 779 ms and 440 to 672, against 453 to 602. |
| Leaving out the machines that had been robbed most, with more bytes for the others | With Cubic: 382 to 443 ms on 112, 463 to 666 on 96, and 461 to 592 on 64. The robbed ones are others a few minutes later. |
| The engine's relays, in 11 groups, which cut the peers to 21 | 12.1 s an epoch of 8 layers, against 10.0, in one run each. They send 1.4 times the bytes, in twice the hops. |

## Why umpires

A grid would halve each small hop. But exponents only need their maximum, so one machine can take them in and answer, and that is one wait of 18 ms for two of 55. One umpire would take 5.6 MB each way, so there are about ten.
They know each sender's rows from a list that the owner gives them once a generation, and a frame is still one byte a sum.

Guesses filled the links during the two hops. With those short they have nothing to fill, and they cost a second sum, more packets and a flow that could turn. Plans with too many sums for umpires now have neither.

These ways took turns from one exchange to the next, in GCNII 8 x 256 as 128 x 1, with 42 exchanges each. A fit took out each layer's and each epoch's own time.
A late machine delays the next exchange too, so each is timed both between the median machine's starts and between the last one's.

| time of an exchange, against owners that find their own scales | float32: median, last | int8: median, last |
|---|---|---|
| **10 umpires, and no credit** | **-6%, -4%** | **-14%, -4%** |
| 3 umpires | +3%, +12% | |
| about 30 umpires | | -12%, +10% |
| 10, and only two of the four threads | -5%, -3% | |
| 10, and no Rice code | -1%, +4% | |
| standard error | 5% | 4% |

The heartbeats were thinner throughout, and were not timed by themselves. They are counted: 0.23 packets a link in an exchange of 350 ms, for 0.7.
In whole runs of the main job, one each, this build took 49.1, 50.2 and 43.6 s and 78da0534 49.8 and 41.6. The bare all-to-all then carried 44 to 79 MB/s, half of what it had on an earlier day.

## Why so little

**Wrong guess: the typical machine's packets set the pace.** The machine that is robbed most just then does, and its computing is in series with the links.
In those two runs an exchange took 0.9 times the busiest machine's computing plus 320 ms, with a correlation of 0.74 and 0.83. That computing was 430 to 450 ms, and the median machine's 150 to 160. The 320 ms are about what the bytes take at the bare rate.
Two threads were as fast as four, which fits a machine that gets less than one core from its host.

Which machine that is changes from one exchange to the next. Replayed on those two runs, leaving out the 4 to 48 that had been slowest in earlier epochs only made the busiest busier.
On a run whose tiles could not move, leaving out 8 took it from 412 ms to 343, so shares that follow speed have taken what can be foreseen.

## Waves

Since computing and links are in series, we sent each link's sums in two or three frames. The first rows should then be finished, and go through their pass, while the rest travel. The same kind of trial had 89 exchanges for each way.

| time of an exchange, against one frame | median machine | last machine |
|---|---|---|
| sums in three waves | +3% | +1% |
| sums and totals in two | -2% | -3% |
| standard error | 3% | 3% |

**That is no gain, and it is not built in.** A robbed machine's tunnel draws on the same scarce processor as its passes, which may be why overlapping them saves nothing.

## The planner

It promised 3.5 to 3.7 s for int8's 7.4 to 8.3, and 7.4 to 7.6 for float32's 9.5 to 10.0. It now adds to each link, in each exchange, the processor time of 400 kB. That is seven packets by the table above.
The runs below came after that, and it promised from 1% too little to 23% too much. Int8 has not been run since.

## Where the time goes

This is 65f153a0 with umpires of 700,000 exponents, in turns with b704d41e and with the defaults. Each row is one run, without its first epoch, and runs of one job have the same hashes.
The limit is the mean machine's bytes at the rate of a bare all-to-all, which was measured before and after. The hosts were crowded: they took a tenth of the cores, and on an earlier day 78da0534 took [27 s on 128 machines](shares-follow-speed.md) and 70 on 11.

| job; machines with a share | build | s an epoch | promised | GB | bare MB/s | over the limit | an exchange, ms; the slowest 1% |
|---|---|---|---|---|---|---|---|
| the main job; 105 of 128 | now | **36.8, 35.7** | 39.0 | 187 | 97 | 2.0 | 534; 850 |
| | b704d41e | 79.0, 68.7 | 35.8 | 192 | 121 | 4.9 | 814; 1,419 |
| 8 layers on 446M edges; 126 of 128 | now | **39.1** | 48.0 | 405 | 94 | 1.1 | 2,295; 3,030 |
| | b704d41e | 72.8 | 61.6 | 554 | 68 | 1.1 | 4,619; 6,462 |
| the main job; 11 | now | **97.0, 88.4** | 91.7 | 109 | 143, 90 | 1.1 | 1,235; 3,029 |
| | b704d41e | 93.6, 82.7 | 101.7 | 125 | 155, 152 | 1.2 | 1,258; 2,243 |
| | now | **79.5, 86.2** | 94.1 | 117 | 140, 240 | 1.5 | 1,199; 1,997 |

So the main job is 2.0 times as fast on 128 machines, where the goal is 3, and no faster on 11. Some of that 2.0 is luck, as the release's reduction took 20 s here, where it usually takes 4.
The large graph is 1.9 times as fast, where the goal is 2. Its [fewer bytes](plans-for-large-graphs.md) explain 1.4 of that, and the bare network was 1.4 times as fast after the new build's run.

| s from the phase's start, and % of the cores | half | 90% | last | nodes | tunnels | stolen | idle | why last |
|---|---|---|---|---|---|---|---|---|
| the main job on 105: start | 23.4 | 23.5 | 23.6 | 2 | 9 | 8 | 75 | |
| forward | 18.3 | 18.3 | 18.4 | 14 | 11 | 11 | 63 | stolen or slower cores |
| backward | 17.4 | 17.4 | 17.6 | 17 | 12 | 12 | 58 | slower cores |
| reduction and step | 0.21 | 0.26 | 0.33 | | | | | stolen cores |
| 446M edges: start | 52.2 | 52.2 | 52.4 | 3 | 5 | 3 | 84 | |
| an epoch | 40.0 | 40.1 | 40.2 | 24 | 14 | 6 | 54 | stolen cores |
| the main job on 11: an epoch of the last run | 82.7 | 82.9 | 83.0 | 36 | 21 | 8 | 33 | slower or stolen cores, and waiting |

Moves of tiles paused the main job for 0.7 and 1.2 s on 105 machines, and for 1.7 and 1.8 s on 11. On the large graph one took 3.5 s.

## What stands in the way

- **On 11 machines and on the large graph, the bytes.** Epochs take 1.1 to 1.5 times what bare TCP needs for them.
- **On 128, the bytes and then the machine that is robbed most,** about half each. A bare exchange's four hops with no work took 390 to 516 ms, and the engine's take 534. Less work for the cores is the only lead that is left.
