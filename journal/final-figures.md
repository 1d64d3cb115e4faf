# The last figures on separate machines

**The question.** [The last table](packets-or-waits.md#where-the-time-goes) has one turn on 128 machines and two on 11, and none in int8. Do more turns bear its ratios out, and does the planner's price of packets hold for int8?
Only separate machines can say, since their tunnels and their stolen cores set the pace.

**The answer.** The main job is **2.0 times as fast as b704d41e on 128 machines, where the goal was 3, and no faster on 11, where it was 1.5.** In int8 it is 1.4 times as fast on 128, where the goal was 3.

## The runs

These are a6e29535 and b704d41e, in the order in which they ran, on machines of 4 EPYC cores. Each row is one run, without its first epoch. Runs of one job have the same hashes.
The limit is the mean machine's bytes at the rate of a bare all-to-all, which was measured before and after.

| machines offered; with a share | build | s an epoch | promised | GB | bare MB/s | over the limit | an exchange, ms; the slowest 1% |
|---|---|---|---|---|---|---|---|
| 11 | now | **72.9, 88.7** | 85.4 | 112 | 176, 149 | 1.3 | 1,222; 1,794 |
| | b704d41e | 68.9, 69.1 | 81.1 | 146 | 181, 195 | 1.0 | 1,044; 1,330 |
| | now, `replan = false` | 61.4, 58.5, 58.8 | 71.6 | 103 | 129, 241 | 1.2 | 872; 1,183 |
| | now | **58.1, 56.5** | 68.1 | 111 | 313, 329 | 1.8 | 829; 1,093 |
| | now, `replan = false` | 53.4, 54.0 | 70.5 | 96 | 328, 223 | 1.7 | 787; 1,084 |
| | now | **59.0, 63.6** | 68.0 | 102 | 271, 245 | 1.7 | 877; 1,314 |
| | now, `replan = false` | 61.9, 63.0 | 68.2 | 96 | 302, 273 | 2.1 | 872; 1,432 |
| | b704d41e | 63.3, 65.8 | 71.4 | 140 | 358, 266 | 1.6 | 971; 1,305 |
| 128; 128 | now | **27.8, 23.0** | 37.7 | 201 | 133, 112 | 2.0 | 370; 650 |
| 128; 126 | b704d41e | 51.1 | 29.8 | 214 | 80 | 2.4 | 735; 1,085 |
| 128; 62 | now, int8 | **20.3, 16.6** | 20.4 | 36 | 116 | 3.7 | 255; 525 |
| 128; 126 | b704d41e, int8 | 25.2 | 14.1 | 58 | 95 | 5.2 | 346; 544 |
| 128; 105 | now | **23.8, 24.5** | 37.9 | 184 | 98 | 1.3 | 341; 596 |

The release's runs on 128 machines had two epochs, so one is timed. Its last run was cut off before its second save, when our time on the machines ran out. With the earlier table there are thus two whole turns on 128 machines, and both give 2.0.
On 11 there are three, which give 0.95, 0.85 and 1.05.

## Where the time goes

| s from the phase's start, and % of the cores | half | 90% | last | nodes | tunnels | stolen | idle | why last |
|---|---|---|---|---|---|---|---|---|
| the main job on 128: start | 24.7 | 24.7 | 24.8 | 2 | 7 | 2 | 84 | |
| forward | 13.5 | 13.5 | 13.5 | 14 | 12 | 4 | 69 | waiting for others |
| backward | 11.6 | 11.6 | 11.6 | 19 | 14 | 4 | 62 | stolen cores |
| reduction and step | 0.16 | 0.20 | 0.26 | | | | | stolen cores, and waiting |
| the release on 128: an epoch | 51.2 | 51.4 | 51.5 | 9 | 15 | 6 | 69 | slower or stolen cores |
| int8 on 62: an epoch | 18.3 | 18.4 | 18.5 | 27 | 12 | 5 | 55 | stolen or slower cores |
| the main job on 11, at 57 s: an epoch | 57.2 | 57.4 | 57.4 | 50 | 21 | 6 | 22 | waiting, and slower cores |

The idle time is spent waiting for peers' sums, and none for disks. The mean machine of 128 computes for 3.4 s of an epoch, and the most robbed one loses 7 to 15 s to its host.
[What stands in the way](packets-or-waits.md#what-stands-in-the-way) is as before: the bytes, and then that machine. 128 machines are now 2.6 times as fast as 11.

## Moving tiles neither gains nor loses on 11 machines

**Wrong guess: the first run was slow because tiles moved.** Its epochs grew from 64 s to 73 and 89 after a move, and the next run, with no moves, took 59. But one machine's host took 2, 8 and then 22 s of each of its cores in those three epochs.
The later run's probe saw that machine so, and planned it half a share. In the two turns that followed, the default took 57.3 and 61.3 s, and `replan = false` 53.7 and 62.4.
The runs with moves sent 15% and 6% more, and paused for 1.0 to 1.4 s. On 128 machines the pauses were 0.6 to 0.8 s, where the goal was 0.5.
They stay the default, since they [gain a third beside a machine that stays slow](what-a-pace-is.md).

## The planner

It promised 6% to 19% too much on 11 machines with the defaults, and 11% too much in int8. **On 128 machines in float32 it promised 49% and 57% too much,** where the goal was 25%.
It promised the same 38 or 39 s on a crowded day that took 36 and on this one, so its short probe does not tell such days apart. We left its price of packets alone, since a lower one would only move the error to the crowded days.
It gave 128, 105 and 62 of the machines a share. The runs on 128 and on 105 took the same time; whether int8 would be faster on more than 62 was not tried.

## 128 machines on one host

**Emulated on one host, the main job is 1.1 to 1.2 times as fast as b704d41e, where the goal was 2.** That compares the three runs in which the host was quiet.

| in the order in which they ran | the second epoch, s | to the first save, s | the mean node's wait for links, s | core-seconds that the host took |
|---|---|---|---|---|
| b704d41e | not finished in 420 s | | | 2,315 |
| ec675bdb | 126.0 | 153 | 75 | 626 |
| b704d41e | 158.2 | 180 | 115 | 1,082 |
| ec675bdb | **99.5** | 123 | 59 | 12 |
| b704d41e | **112.8** | 132 | 75 | 31 |
| ec675bdb | **95.4** | 118 | 56 | 4 |

The job is that of `benchmarks/main_job.py --epochs 2`, with 128 machines and nodes of 800 MB, pinned to 128 x 1 with one thread, on an EPYC of 32 virtual cores. Both builds read the release's import of the stand-in.
The five runs that finished have the hash 96d8e6bf, and none stalled, moved tiles or took a new plan. The first run's log was not kept.

An epoch sends 309 GB, for the release's 312. From start to end, the quiet runs kept 26 to 28 of the 32 cores busy, and took 5,930 and 6,040 core-seconds for the release's 6,520.
So on this host only less work would gain much.
