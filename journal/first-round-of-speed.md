# The first round of speed, timed as a whole

**Decision.** All of it stays, as it gives the same bits and, once whole, won every pair of runs on one host. But it is about 1.07 times as fast on one host, where the aim was 1.5, and that is within the spread of the runs.
The next round has to change how much memory a layer moves, and be measured on a quiet host.

The round is [fused passes](fused-passes.md), [sums in registers](sums-in-registers.md), [products](products-at-the-limit.md), [the flow](exchange-as-a-flow.md), [the codes](cheaper-codes.md),
[the mirrors](mirrors-at-any-size.md), [a byte's cost](cost-of-a-byte.md) and [start-up](start-up.md). Each page has what its changes gain by themselves.

`benchmarks/main_job.py --epochs 3` on the stand-in, in turns, on an AMD EPYC of 32 cores without AMX. Seconds an epoch, for every run:

| | 075f0b3 | later | medians |
|---|---|---|---|
| 32 layers in float32, against e066686e: the first changes to passes, sums and products | 56.3, 55.7, 49.6 | 52.3, 49.9, 51.6 | 1.08 |
| the same against 185a706d: all of it | 66.4, 48.4, 50.8 | 53.6, 47.3, 46.5 | 1.07 |
| 8 layers in int8, against 185a706d | 10.1, 9.2, 8.4 | 9.3, 7.5, 7.6 | 1.20 |
| to the first saved epoch less one epoch, in the second row's runs | 19.6, 14.2, 7.1 | 19.5, 9.4, 14.9 | none |

The first row was timed at another time, on another host of that kind. In the others, the first pair lost 677 and 289 core-seconds to the host's other tenants.
Every float32 run ended with the [baseline's](baseline.md) hash of epoch 3, and the int8 runs agreed with each other. The plan went from 10 x 4 to 11 x 4, and from 188 GB between nodes to 174.

## Where the time still is

In the two quiet pairs, forward and backward work took 37.8 and 41.0 s before, and 40.4 and 38.7 after. Waiting for links fell from 7.4 s to 5.4, and hand-offs stayed at 1.4.
So the gain that shows is the better plan's and the flow's. **Wrong guess: that the time between the kernels would go with the second computations and checksums.** Fusing halved that work in a profile of the stand-in's tenth,
where it was 15% of all, and no such gain shows with 32 cores at full size. We think that memory is the limit there, and have not measured it. Totals still go to a matrix that is first read to check its seal, and giant hubs still read every row again.
AMX was timed only as a kernel, since neither quiet host had it.

The changes were tuned side by side on one host whose load was 60 to 200, mostly from compiling. Differences under a tenth could not be seen there, so few went round a second time.

## The question for separate machines

Capped links on one host could not tell whether the flow and the new codes gain anything: the host's noise was greater than the gain expected, and it has no tunnels that take cores.
Delta coding sends fewer bytes, but costs processor time and the memory of about 130,000 mirrors. On 11 machines of 4 cores, is the main job faster than at 075f0b3, and is the planner right to turn the coding on?

These are three turns of `benchmarks/across_machines.py`, in float32 from new weights. The links were about half as fast as in earlier trials, and uneven: the probes found 170 to 410 MB/s. All gave the same hashes, and the baseline's at epoch 3.

| | plan | a turn's last two epochs, s | GB between machines | waiting for links, s | bare TCP before and after, MB/s |
|---|---|---|---|---|---|
| 075f0b3 | 11 x 4 | 134.9, 105.0 | 130 | 74 | 184, 176 |
| 185a706d | 10 x 4, delta-coded, without the slowest machine | 98.3, 102.4 | 109 | 61 | 200, 137 |
| that with `delta_coding = false` | 11 x 4 | 97.4, 110.2 | 131 | 80 | 181, 172 |
| second turn: 075f0b3 | 11 x 4 | 109.5, 83.0 | 124 | 52 | 199, 246 |
| 185a706d | 10 x 4 | 80.8, 70.1 | 106 | 31 | 359, 214 |
| third turn: 075f0b3 | 11 x 4 | 83.7, 102.8 | 118 | 72 | 224, 207 |
| 185a706d | 10 x 4 | 114.6, 103.7 | 102 | 65 | 199, 262 |

The means are 103 s and 95 s, and the third turn was lost, so the links' noise hides any gain. The bytes fell by 14 to 16%, some of that from the partition fewer, and work grew by about 7 s. The mean link carried a half to two thirds of what bare TCP did,
and the planner promised 54 to 62 s.
