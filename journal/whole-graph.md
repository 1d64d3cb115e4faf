# The whole graph: 400M vertices and 12B edges

**Decision.** The clustering stays as it is, so no dataset changes by a bit. At this size the links and the disks bound an import, so a shuffle gets one level where it had two, lists are removed
once they have served, and a sweep's task keeps within one file.

| the goal | what happened, in one run |
|---|---|
| the first epoch begins within 15 minutes | **Missed: 19.8 minutes.** The import took 921 s, planning 136 s, and fetching and loading 134 s. |
| two saved epochs of 48 layers | **One was saved,** in 584 s. The machines' budget had no room for a second. Two layers saved both. |
| a machine destroyed in the second | Met. The stall was reported after about 5 s, and both jobs resumed on the spare, the deep one after 82 s. |
| the same bits on another plan | **Not shown.** The check of two layers had planned and loaded, and was about half done when the budget ended. |

## The question

Can a graph of Halvard's size be imported from Parquet parts and trained with 48 layers, how long is it from the first command until the first epoch begins, and where does that time go?
Does the run outlive a machine that is destroyed in its second epoch, and has that epoch the same bits on another plan?
One host cannot tell. The import's scratch files take 550 GB, and the activations 600 GB.

## The size, on paper

| | counted from | so |
|---|---|---|
| a worker's memory | 45 to 48 bytes a vertex at the peak, measured on 24M vertices, and five times a task of 128 MB for each thread | 24 GB, so machines of 8 cores and 32 GB |
| scratch space, with second copies | 46 bytes an edge, measured on 60M edges | 550 GB, or 11.5 GB on each of 48 machines that have about 22 GB free |
| the bucket, with second copies | 56 GB of Parquet, and a dataset of 82 GB | 276 GB, on 20 holders of 2 cores that do not train |
| a node's memory | 30 bytes a vertex and layer at width 16 in int8, and 68 in float32 | 16 GB on each of 47 machines, in int8 |
| the import's processor time | 0.9 to 1.7 µs an edge in tasks, and 0.5 µs a vertex in every process | 55 s and 25 s on 8 cores |
| its bytes | about 200 an edge, and 55 a vertex for every process | 72 GB for each machine, or 5 minutes at 250 MB/s |
| an epoch's processor time | 5 core-s a layer for 60M edges | 48,000 core-s, or 130 s |

The machines turned out to have no AVX-512. With only AVX2, a small trial took 31 core-s at width 16 in int8, and 21 at width 8 in float32, which needs as much memory and sends 1.4 times the bytes.
So that was trained.

## What was changed

| change | by itself |
|---|---|
| A shuffle has up to 2,048 buckets in one level, not 256. A large step is not cut so finely that its ranges get short, and with `--machines` a task may have 128 MB, not 32. | Counted: each of the four shuffles of 12B edges crosses the links twice, not four times, which saves about 0.9 TB. No smaller graph shows it. |
| A graph's lists are removed when its last step is done. One more step first copies the lists' lengths, which a late process reads again. | Counted from the levels' sizes on 150M edges: 23 bytes an edge at the peak for 28, and 12 for 24 while communities are ordered, which needs room of its own. |
| A task of a sweep or a renaming ends where a file ends. | With the next two, eight processes sent 170 bytes an edge for 191, and held 46 for 50, on 60M edges. |
| Degrees travel as varints. | Counted: 3 bytes a vertex for 12, to every process. |
| A coarse level is renamed in as few rounds as the first level's room allows. | Six steps fewer for most levels, and one more for the lengths. |
| Each worker tries the bucket with an object of its own. All had written and removed the same one, and SeaweedFS makes such writers take turns. | Four workers had joined after 8 s. Now twenty join within 1 s. One rehearsal each. |
| A worker with a little less free memory than its leader keeps all its threads. | By reading: about half of them would have used seven of eight. |
| Moves are read on all threads, and four more arrays ask for huge pages. | On 24M vertices a process spent 4.5 s between steps, for 6.4 s. The host was less busy then; the core-seconds were 11.9 and 13.9. |

**Not built: the clustering with few steps.** A graph of 150M edges takes 150 steps, and its levels shrink to 41% and then to under 1% of the links. So we expected bytes to matter more than the number of steps,
and the run bears that out. It would also have given every large graph another order. Importing on 8 and 32 machines was not timed again.

## The run

`benchmarks/large_run.py` ran build 62c38698 on a submitter and 48 virtual machines of 8 AMD EPYC cores and 32 GB, whose traffic passes through tunnels that use their cores.
`benchmarks/seaweed.py` served the bucket from 21 other machines. Writing the Parquet parts took 92 s, and is not counted. All took just under 300 core-hours.

    large_run.py POSITION s3://graphs --machines 46 --set plan.hub_degree=20000 \
        --set cluster.cores=8 --set cluster.core_gflops=60 --set cluster.link_rate=2Gbit/s ...

All 48 imported. We then gave back the one that had lost most time to other tenants, so 46 trained and one was a spare. A second job of two layers, with agents of its own on the same machines,
began 347 s into the first epoch, when it was clear that three deep epochs would not fit. Its planning and loading may have lengthened that epoch. One destroyed machine struck both jobs.

| for a later build to match | |
|---|---|
| the graph | 400,000,000 vertices and 12,002,184,749 edges, with 4 features and a mixing of 0.03, in 392 parts of each table |
| its fingerprint | `51faa5fb3c267afa0d3d3e7096aee8f407e73e66729f06340f22d14360f48abf` |
| GCNII 48 x 8, epoch 1 | loss 3.5005222860943794, `d9d528a6bbe3a76124aaa7079e273560e713f6887fc6b8caa38068df41ab0364` |
| GCNII 2 x 8, epoch 1 | `87b21d46316b6afe72f9359e910a01bc15f254d990dbee7e827522171935969d` |
| the same, epoch 2, after the loss | `196dfddc34b27cfbf36248b1d321856a44c8b7b94a0d183ac5dee09b7ee442cf` |

The parts depend on the number of hosts that write them, which was 49. No second plan has confirmed these hashes.

### Where the time went

`benchmarks/large_run_table.py` made the rows. A phase lasts until 90% of the machines have ended it. The shares are percentages of all their cores, from the kernel's counters.
*Other* is the kernel's own work, the tunnels, the bucket's gateways and the second job. No phase waited for a disk for more than 1%. What idle cores waited for was not measured, so that column is our reading of the steps' times.

| phase | seconds | half, 90%, last | Stratum | other | stolen | idle | GB sent | idle cores waited for | why the last was last |
|---|---|---|---|---|---|---|---|---|---|
| numbering ids | 68 | 58, 68, 183 | 24 | 11 | 7 | 57 | 282 | 4.8 GB of keys on each link | The leader lost 37% to other tenants, and also fetches the ids. It caught up after weighing. |
| reading edges, which half had begun 10 s earlier | 5 | 5, 5, 115 | 23 | 12 | 6 | 59 | 20 | the bucket | the same |
| checking and counting them | 74 | 74, 74, 110 | 16 | 12 | 7 | 65 | 430 | the links | the same |
| weighing them | 35 | 35, 35, 35 | 21 | 13 | 6 | 58 | 211 | the links | |
| finding communities | **444** | 439, 444, 464 | 17 | 7 | 5 | 71 | **1,613** | the links, and each process's passes | 36% stolen |
| ordering communities | 50 | 46, 50, 86 | 35 | 5 | 3 | 56 | 134 | the longest tasks | 34% stolen |
| sorting and writing edges | 36 | 35, 36, 36 | 20 | 13 | 5 | 61 | 270 | the links | |
| the summary and the tables | 33 | 33, 33, 33 | 10 | 6 | 3 | 80 | 95 | records of 50 to 100 MB | |
| joining files in the bucket | **135** | | 1 | 2 | 1 | 95 | 112 | the bucket, which took 0.6 GB/s | |
| ids and manifest | 41 | | 1 | 2 | 1 | 96 | 5 | the leader, with 4.2 GB of ids | |
| **the import** | **921** | | 15 | 7 | 4 | 73 | 3,170 | | |
| planning | 136 | | 3 | 6 | 3 | 88 | 29 | the submitter, which read those ids for 63 s; then probing and two counts | |
| fetching and loading | 75 | 56, 75, **134** | 23 | 13 | 8 | 56 | 82 | the bucket | 46% stolen |
| **epoch 1** | **584** | | 28 | 11 | 4 | 57 | 1,634 | the slowest machine, in every exchange | It lost 44%, and computed for 528 s. The median one computed for 241 s. |

No worker was lost, and none warned. The fullest disk held 16 GB, where 11.5 GB were reckoned for the mean one. No machine used over 19 GB of memory in the import.

| finding communities, by the times of the leader's records | steps | seconds |
|---|---|---|
| four passes over all vertices, in which every process reads and applies every move | 16 | 121 |
| contracting them | 9 | 78 |
| all coarser levels | about 185 | 65 |
| refining the first level | 8 | 22 |
| placing the communities | about 50 | 33 |
| bringing each community's lists together | 9 | 125 |

| | took | the limit | how it is counted |
|---|---|---|---|
| the import | 921 s | 140 s | Its own 54,000 core-s on 392 cores. Its bytes would take 360 s at the 180 MB/s that a machine sent while weighing, and the source, one shuffle and the dataset 27 s. |
| the epoch | 584 s | 180 s | Its 1,506 GB at that rate. The nodes' 62,000 core-s are 168 s. The bare rate was not measured. |

The planner expected 594 s, 1,368 GB and 19.5 GB on the fullest node, which took 18.6 GB. Its time was right by luck: it prices narrow rows at over twice their cost, and the slowest machine made up for that.

### What stands in the way

- **Wrong guess: an epoch takes 250 s.** We counted the mean machine's cores, and the slowest of 46 sets the pace. Shares were held equal, by `replan = false`.
- **Two renamings move 12 bytes a link twice, and take 203 s.** Adding up a cluster's links before they are sent would shrink the first. The second could hand its records to the tasks that order them.
- **Every process reads every move,** and applies it on one thread. That is probably most of 121 s, and no number of machines shortens it.
- **Only the leader's program removes scratch files.** It lagged by up to two minutes, and a longer lag could fill the disks.
- **`ids.txt` costs 104 s,** in which all machines idle: the leader uploads it, and the submitter fetches and hashes it.
- **The bucket took the dataset at 0.6 GB/s.** We did not find out why. It gave the edges back several times as fast.
- **One slow machine doubles the time to load,** since nothing passes it over.
- **Another plan took 163 s to find and 108 s to load,** which together is ten times the shallow epoch that it was to check.
