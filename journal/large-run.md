# Over 2^32 edges on many machines

**Decision.** An import deals its tasks round a ring of workers, clusters a large graph in four batches a pass, and outlives a failed removal.
[The third try](#the-third-try) saved an epoch of 4.73B edges, with the same bits on two plans. The table below is of the first.

| `stratum generate` into SeaweedFS, seconds | 18 workers | 97 workers on 17 machines | 131 workers |
|---|---|---|---|
| edges | 0.56B | 0.56B | 4.53B |
| claims; copies in the store | at random; 2 | by ring; 1 | by ring; 1 |
| drawing, checking and weighing edges | 49 | 54 | 180 |
| the first communities | 164 | 194 | 627 |
| all deeper ones | 23 | 29 | about 500 |
| writing | 78 | 35 | about 270 |
| **all** | **314** | **312** | **1,576** |

These are single runs on machines of 4 cores, of which other tenants took up to half. The first two made the same dataset.
Eight times the graph on seven times the machines took five times as long, so **import does not yet scale with the machines.**

## The questions

One host has neither the memory nor the disk for such a graph, and its processes share a page cache and a loopback. So only many machines can tell:

1. What do an import's steps cost when 128 workers meet in a real bucket, and does its time grow in proportion to the graph?
   Seventeen machines with an eighth of the graph are asked first.
2. Do counting, fetching, training, replacing a machine and recomputing work beyond 2^32 edges, and how long does each take?
3. How long does an epoch of the tenth take on 64 machines, beside 075f0b3?

## What was changed

| change | by itself |
|---|---|
| four batches a pass from 2^27 links on, not 32 | 4M vertices, with four to merge and two to refine: 46 steps for 416, and 0.4% more partial sums on 32 partitions |
| tasks are dealt round a ring, and the leader closes a step | Not timed apart. SeaweedFS makes the loser of two claims sleep for a second. A step took as long with 97 workers as it had with 18. |
| objects have a content type | Nothing while there were two copies, as SeaweedFS then still compressed. With one, writing edges took 6 s for 45. |
| many moves go into files, and ranges are read in random order | Not timed. All 131 workers would have read 1.4 GB a pass from one server at a time. |
| a worker repeats no task while its own is under way | Made after the run, in which one step had 113 of its 129 tasks done twice. |
| Parquet features are read as tasks | Each worker would have unpacked 410 GB. Tested only on small tables. |

## What failed at full size

- **Wrong guess: the first communities are many and small.** There were seven large ones, of 3 to 5 GB of links each. Each is one task, so 124 machines
  idled for eight minutes. Such a task took over 20 GB of scratch, and nine workers ended on a full disk before we moved files to other file systems.
  We do not know whether the few batches caused that. **Not mended:** a large community should be clustered by shared steps.
- **A deletion timed out, and ended the leader twice.** The workers went on without it, and it resumed. That is now a warning. We stopped all but 14 workers for the last step.
  Two more workers ended on a claim that the bucket did not take.
- **A step takes 1.3 to 5 s,** and there were 235 in the first clustering. Every worker also reads about 40 bytes a vertex, and makes some passes over them on one thread.
- **SeaweedFS sends a file's whole list of chunks for each range,** which filled the link of its one server of names. During planning we gave every machine a copy of the names.
  Its master also spun for want of a volume for its own log.
- **Planning took 4 minutes,** over half of it while the bucket was that slow. It chose 254M mirrors, and has no price for fetching those. We began again with
  `hub_degree = 1000` and stated machines, for lack of time.
- **With two copies, losing a holder hung the bucket,** and in the rehearsal the spare had not got its tiles after five minutes. The stall was reported, and nothing was lost.
  So the large run destroyed a machine that held none of the bucket.
- **Fetching mirrors waits for the slowest machine.** Every machine asks every other for rows, and writes 7 GB of pages for about 30 MB of them. On 128 machines,
  one was destroyed while they loaded, and the stall was reported. After 4.5 minutes 120 nodes had loaded. Most of the rest had lost half of their processors to other tenants,
  so we began once more on 121 machines. **Not mended:** mirrors' rows should be stored packed, and a slow seeder passed over.
- **So the second question is open.** When 116 of the 121 nodes had loaded, after four minutes, a machine vanished, and a minute later another. We do not know why.
  Both were named. The second had the only copy of part of the bucket, so the spare could not get its tiles. No epoch was saved, and none recomputed.
  The next try needs a store that outlives a holder.
- **So is the third.** 075f0b3 imported the tenth in 942 s, but its first epoch on 62 machines had not ended after 12 minutes, and the present build was not tried.

## A thousand machines

| | before | now |
|---|---|---|
| a coordinator's longest turn with 500 of 1,000 machines lost (`crates/simulation/examples/half_lost.rs`) | 2.5 s, by another method | 43 ms of processor time; 63 ms while starting |
| silent links in a heartbeat then | 1,000 | 32 |
| the placement in a message | always | when the run's state changes |
| a node's links and sockets, as 125 x 8 on a small graph | 95 MB | 45 MB |
| the same as 1,000 x 1 with TLS | 1,033 MB | 640 MB |
| refusing 400M vertices, from a made-up summary on 4 cores | over 10 minutes | 19 s, and 49 s for a near miss |

Windows share one budget, but none goes below two packets of 64 KiB, and TLS has 256 KiB of its own for each link. So that memory still grows with the partitions.
On one host, 100 partitions took 2.1 to 2.6 s an epoch with the smaller windows, and 2.1 to 2.4 s before.
With only the silences bounded and their hosts looked up in a map, the longest turn still took 277 ms on a busy host, since each lost machine searched all others for a spare.

## The second try

It asks the second question again, on 128 machines and three spares, with fewer vertices of higher degree, packed mirrors, bounded communities and two copies in the store.

**It has no result.** The host that drove it was shut down, and its records were lost. The machines' budget fell by about 260 core-hours meanwhile, which left too little for a third try.
So the second question is still open. Packed mirrors (a90611b1) and bounded communities (929892ac) answer two of the failures above, but only small tests show that they work.

## The third try

**The question.** Does b704d41e save an epoch of a graph with more than 2^32 edges, has that epoch the same bits on another plan, and where does the time go?
One host cannot tell: the import's scratch files are expected to take 900 GB, and fetching and the exchange need real links.
The smallest cluster that holds those files is 64 machines of 2 cores and 8 GB, and a submitter of 8 cores. The dataset is moved to the submitter's disk before training, so that no lost machine takes a part of it along.

**The answer is yes.** The epoch was saved, and a second plan gave the same bits. No machine was lost. It took 25 minutes from the first command, and 85 core-hours with the second plan.

| for a later build to match | |
|---|---|
| the graph | `stratum generate s3://graphs/large --vertices 32000000 --edges 7040000000 --hubs 0 --features 4 --classes 32 --mixing 0.03` |
| its edges | 4,732,420,370, which is 1.10 times 2^32 |
| its fingerprint | `0a3a2f89c6b9e2b1da393b6a7f23804e5d7348933f3f2da911a86c2e4a7ed5f3` |
| its seal | `046560783c3d538bced21d7e62feb3c38170d3a848e14c11733e44d5e5352ac7` |
| the loss of epoch 1 | 3.492602097704411 |
| its `weights_sha256` | `e0b183145db664910a7aab97d89299b72726386f8c61c4949b3ddfbd72664adc` |

The hash holds only for a dataset with that fingerprint. A build that orders vertices in another way makes another dataset, so give it one that b704d41e has made.
Every host ran `benchmarks/seaweed.py`, and that command in a loop, with `--memory 5GB --threads 2` and `--share` or `--worker`. The job was this:

    model = { kind = "gcnii", num_layers = 48, hidden_channels = 16 }
    optimizer = { kind = "adam", lr = 0.01 }
    training = { epochs = 1, eval_every = 0, precision = "int8", trace = true }
    plan = { partitions = 56, stages = 1, hub_degree = 20000, replan = false }

    [cluster]
    launcher = "manual"
    listen = "SUBMITTER:9000"
    machines = 56
    nodes = 56
    spares = 8
    memory = "5GB"
    disk = "0GB"
    replace_after_seconds = 20
    count_on_machines = false
    cores = 2
    core_gflops = 60
    link_rate = "1Gbit/s"

### Where the time went

Each figure is one run, on virtual AMD EPYC machines whose speeds can differ by a factor of 2, and whose traffic passes through tunnels that use their cores.
Every machine read `/proc` every 2 s. The shares are percentages of the cores of all 64 machines during the import, and of the 56 that trained afterwards, over the whole phase.
*Other* is the kernel's own work and the tunnels. No phase waited for a disk for more than 1% of the time.

| phase | seconds | half, 90%, last | Stratum | SeaweedFS | other | stolen | idle | GB sent | what the idle cores waited for |
|---|---|---|---|---|---|---|---|---|---|
| drawing edges | 98 | 82, 83, 92 | 30 | 10 | 9 | 4 | 47 | 129 | not measured |
| checking, counting and weighing them | 95 | 94, 94, 94 | 9 | 20 | 17 | 7 | 47 | 288 | probably the store |
| finding communities | **375** | 354, 362, 369 | 7 | 11 | 13 | 7 | 61 | **995** | probably the store, and the ends of steps |
| ordering communities | 48 | 40, 45, 46 | 28 | 15 | 11 | 4 | 42 | 84 | uneven tasks: 24 core-s on the median machine, 49 on the busiest |
| sorting edges | 19 | 12, 18, 18 | 6 | 29 | 12 | 6 | 47 | 36 | probably the store |
| writing edges | **237** | 228, 235, 236 | 3 | 21 | 6 | 4 | 66 | 124 | a fault: one holder ran out of memory |
| the summary, the tables, joining files | 59 | 45, 50, 53 | 4 | 20 | 11 | 6 | 59 | 91 | probably the store |
| **the import** | **932** | | 9 | 16 | 11 | 6 | 58 | 1,747 | |
| copying 21 GB to the submitter | 59 | | 0 | 1 | 2 | 3 | 94 | 21 | the submitter |
| probing links and planning | 33 | | 3 | | 6 | 4 | 88 | 28 | the submitter, which worked for 125 core-s |
| fetching and loading | 36 | 30, 33, 36 | 21 | | 9 | 5 | 66 | 24 | the submitter's link, at 600 MB/s |
| forward | 236 | 236, 236, 236 | 33 | | 13 | 6 | 47 | 245 | exchanges |
| backward | 207 | 207, 207, 207 | 36 | | 15 | 5 | 44 | 318 | exchanges |
| the step and saving | 0.3 | | | | | | | | |
| **the epoch** | **444** | | 35 | | 14 | 6 | 46 | 563 | |

A worker does not log the end of its share, so in the import's rows a machine counts as finished when it has used 95% of its processor time in that phase.
For fetching, the marks are when its node started. All nodes meet in every exchange, so a pass has no tail of its own, and the slow machines show as those that wait least.

| | took | the limit | how it is counted |
|---|---|---|---|
| the import | 932 s | 89 s | Its own 11,344 core-s on 128 cores. One shuffle of 8 bytes an edge and two copies of the dataset would take 10 s at 1 Gbit/s a machine. |
| the epoch | 444 s | 98 s | The planner's floor for the links at the stated 1 Gbit/s. The bare rate was not measured. Stratum's 17,286 core-s on 112 cores are 154 s, and 217 s with the tunnels'. |

| | the first plan | the second |
|---|---|---|
| partitions; `hub_degree` | 56; 20,000 | 62; 5,000 |
| mirrors; partial sums | 0.51M; 229M | 4.9M; 215M |
| planning, with the dataset's check | 33 s | 41 s |
| fetching: half, 90%, last | 30, 33, 36 s | 39, 43, 49 s |
| the epoch, and as planned | 444 s, 350 s | 443 s, 307 s |
| bytes, and as planned | 558 GB, 582 GB | 533 GB, 554 GB |
| the fullest node, and as planned | 1.34 GB, 1.51 GB | 1.26 GB, 1.41 GB |
| the median machine: computing, waiting | 194 s, 250 s | 171 s, 271 s |
| the machine that waited least | 286 s, 157 s | 335 s, 107 s |
| its cores' share that other tenants took; the median's | 12%; 5% | 35%; 5% |

### What it showed

- **One holder's server grew from 0.8 to 7 GB in 30 s,** and the kernel ended it. A trial on one host gives the likely cause: SeaweedFS compresses second copies, and unpacks 8 MB for each range of 330 kB.
  All 65 workers ended after 35 s without an answer, and resumed from their loops. We started that server again by hand. [This is mended](bugs/second-copies-are-compressed.md), but not yet tried at this size.
  `benchmarks/seaweed.py` now starts such a server again, too.
- **The fixes of the first try work.** No community held up the others for minutes, packed mirrors were fetched in under a minute, and no holder had less than 13 GB free.
  The store held at most 554 GB, or 117 bytes an edge. It had six volumes a holder, not three, to fill the disks evenly.
- **Not mended: the import moves 370 bytes an edge,** and finding communities moves over half of them. SeaweedFS used 1.4 cores of the submitter, which kept its names.
- **Not mended: a worker gives up on a holder although another has the same data.** It sees only the gateway, so only a loop round the command saves the import.
- **Not mended: even the slowest machine waits for a quarter to a third of the epoch.** More machines with fewer bytes took no less time, as the slowest was then slower. The planner was 21% and 31% short.
- **Not mended: narrow rows are dear.** An edge cost 38 ns a layer and pass at width 16, with all other work counted in. The planner's largest items are 133 s for edges and 104 s for partial sums' rows, whatever their width.
- **Not tried:** a machine lost during an epoch of this size, 128 machines, Parquet, and wide features.
