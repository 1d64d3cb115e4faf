# The hard cases: a deep pipeline through faults, no communities, and giant hubs

**No case gave a wrong bit, lost an epoch or passed a cap, so nothing was redesigned.** Each has its own limit:

| case, on 32 machines | s an epoch | the planner said | where it breaks down |
|---|---|---|---|
| the main job, on a graph like the stand-in | 39.6, 33.6 | 46.9 | bytes: 1.22 times the bare network's limit |
| the same, with no communities | 77.6, 72.4 | 79.6 | twice the bytes, at 1.07 times the limit |
| the same, with hubs at half of the edges | 33.5, 33.3 | 39.9 | nowhere: it sends a third less |
| 32 x 32 nodes at staleness 7, a quarter of the graph | about 13 | 5.7 | the planner is off by over 2 times; the whole graph does not fit |
| 32 x 32 nodes at staleness 7, a small graph, through faults | 2.1 | 0.4 | each start costs 12 to 18 s to fill the pipeline, **which fails one check of the audit** |

Each case ran once, on 97977b51 and the two fixes of stalls (7f980bd5 and 9c0d7c33), with the quick profile. The machines were virtual, with 4 AMD EPYC cores and 16 GB, and their traffic passed through tunnels that use those cores.
Bare TCP among all of them carried 91 to 149 MB/s a machine, and their hosts stole up to half of some machines' time. It took about 66 core-hours.

## The questions

One host with 32 cores cannot answer these. 1,024 nodes starve each other there, and its network is its memory.

1. Do the four promises hold with 32 stages and 8 batches in flight on 1,024 nodes, through a pause, a cut, a destroyed machine, a blackout, and stops?
2. At the main job's width, do those stashes stay within the plan's bound, and what does such a pipeline cost?
3. How much slower is the main job on a graph with no communities, or on one whose hubs touch half of the edges? Does the planner foresee it, and does one machine then carry the traffic?

The smallest cluster for that has 32 working machines, two spares and two submitters, of 4 cores each.

## The deep pipeline through faults

This is the job `deep` of [`tests/audit/remote`](../tests/audit/remote/__init__.py): GCNII 32 x 64 on 20,000 vertices, small enough for the reference to follow. Its cap of 70 MB is just above the plan's bound of 68.3 MB.
The record has 10.9 minutes, 170 epochs, 875 calls of `status` and 9 exports. It was made and checked by the author of the two fixes that the build had.

| fault | reported after | the next epoch |
|---|---|---|
| a machine is paused for 15 s | 5.0 s | 2.0 s after its end |
| a machine is cut off for 14 s | 4.8 s | 2.7 s after its end |
| the coordinator's machine is destroyed | 4.8 s | 41 s after the fault, on a spare |
| every machine loses power | nobody is left to report it | 31 s after the power is back |
| a node is killed | at once | 27 s after the fault |
| Ctrl-C and `stratum train`, three times | no stall, so [the false one](bugs/false-stall-on-resuming.md) did not show | 34 to 42 s after the stop |

| promise | what the record shows |
|---|---|
| saved on two machines | The blackout left the announced epoch on two disks, and every start went on from the latest epoch. |
| the reference's bits, and bounded staleness | All epochs and exports have the bits of `stratum reference` at staleness 7. No weights were over 7 versions old. |
| memory | The largest node had 26 MB resident, by the kernel's count. Most of the bound is the program and its links, so this says little about stashes. |
| nothing saved in a stall, and a report in 10 s | Both held for every fault, and there was no false stall. |

**The checker's verdict is still BROKEN,** by its rule that 10 s never pass without an epoch or a stall. Five times `resumed` was followed by 11.9 to 17.9 s of silence, and the first command saved its first epoch after 37.7 s, where the rule allows 30.
With 8 batches in flight an epoch is saved every 2.1 s, but each batch takes 8 times that to go down the stages and back, and after a start the first has to. Nothing was unreachable and work moved, so by [the stall rule](../docs/recovery.md#what-counts-as-a-stall) it is a long epoch.
The checker allows for long epochs only by their median, and has no term for a pipeline's depth. It was not changed, and the run was not repeated. A rule that allowed `staleness + 1` epochs after a start would need a second reader.

The cores were about 60% idle. A batch makes 64 exchanges among 32 partitions, so each took about 250 ms for 625 rows a node, where the planner expects a fifth of that.
The run had no timeline, so why is not known. On one machine the tunnel used more processor time than any of Stratum's processes, and every exchange waits for the slowest of 992 links. See [packets or waits](packets-or-waits.md).

**The rehearsal found that this audit no longer worked.** Its observer failed at every look at a machine's disks and ledger, for want of a field that only the audit on one host had been given. It now has a test.

## Stashes at the main job's width

With GCNII 32 x 256 on the whole stand-in, the fullest of 32 x 32 nodes needs 1.34 GB, of which 1.22 GB are activations. A machine of 16 GB has 450 MB for each of its 32 nodes, and `stratum plan` refuses that, with those figures.

On a quarter of the graph (425,000 vertices and 12.6M edges) that cap fits, and 12 epochs finished with no stall. A node that passed its cap would have been ended. The benchmark's own time limit ran out just after the run had finished,
so its record was lost, and with it the nodes' peaks. The time in the first table is from the terminal's estimates, which came to 11 to 15 s an epoch. That is slower than a quarter of the main job's 36.6 s at staleness 0.
Links set the pace on these machines, and a deeper pipeline sends no fewer bytes, so staleness buys nothing here.

## No communities, and giant hubs

The graphs have 1.7M vertices, and are from `stratum generate --features 256 --classes 32 --seed 71`. `benchmarks/on_machines.py` trained all 32 layers for three epochs, with the defaults.
No reference was run at this size, so the bits were not checked. Tiles moved twice in each run.

| | like the stand-in | no communities | giant hubs |
|---|---|---|---|
| options | `--edges 52700000 --hubs 4` | `--edges 42500000 --hubs 4 --mixing 1` | `--edges 30600000 --hubs 12` |
| edges; the share that touches a hub | 51.3M; 16% | 50.1M; 16% | 50.4M; 49% |
| the plan | 32 x 2 | 31 x 2 | 32 x 2 |
| partial sums; mirrors | 2.80M; 1.00M | 6.00M; 1.43M | 2.25M; 0.49M |
| GB an epoch between machines; from the busiest | 140; 5.7 | 277; 11.6 | 94; 4.1 |
| the last epoch's bytes between nodes, over the naive split's | 8% | 17% | 6% |
| the fullest node, GB: measured; planned | 1.74; 1.93 | 1.86; 1.99 | 1.61; 1.84 |
| s until the first save | 86 | 129 | 61 |
| the limit by bare TCP, s | 30.0 | 70.3 | 26.4 |
| an epoch's end on half of the machines; 90%; the last | 36.4; 36.5; 36.6 | 74.8; 74.9; 75.1 | 33.0; 33.2; 33.4 |
| % of the cores: nodes; tunnels and interrupts; stolen; idle | 39; 17; 8; 35 | 30; 17; 10; 43 | 31; 13; 9; 46 |

**Hubs are the easy case.** A mirrored hub costs one partial sum for each partition, however many edges it has. So the more edges touch hubs, the fewer cross the cut. The busiest machine sent 1.3 to 1.4 times the mean on all three graphs,
after tiles had moved to the faster machines. `generate` makes only giant hubs, so many hubs of middling size, which would fill the memory with mirrors, were not tried.

**Without communities the cut is the limit.** There are twice the partial sums, and the plan fills 1.99 of its 2 GB while it can delta-code only three quarters of the layers. The epoch is within 7% of what the network allows for those bytes,
so only fewer bytes can help. The planner foresaw the time within 7%, and said that int8 would halve it. That was not run.

## Odd jobs, and the census of models

These ran on two shared cores of one host, each on the commit named plus the two fixes for false stalls. No job differed from the reference's bits.

| run | commit | result |
|---|---|---|
| the census | 33e1b5aa | Of 184 models, 166 match torch and 18 are refused. None is wrong. |
| seeds 71000 to 71013, and tiny ones 72000 to 72024 | 78269263 | All 39 pass. The tracer refused 2 of them. |
| seeds 74000 to 74030, with agents started by hand | 3f6bfa58 | All 31 pass. Planning refused 4 of them. |
| seeds 73000 to 73091 | 3f6bfa58 | 90 pass, and **2 fail**. |

Seed 73087 is attention with BatchNorm in int16, on tiny features. Its first gradient is 75 off float64, where torch's float32 is itself 2.4 off. Release 0.2.0 gives the same figures.
Seed 73091 ran out of its 120 s while it still saved an epoch every 40 s, with the reference's losses. It sends 4.8 GB an epoch among 16 nodes, and was not run again or tried on the release.
