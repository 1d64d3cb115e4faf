# Over 2^32 edges on 128 machines

**Decision.** An import deals its tasks round a ring of workers, clusters a large graph in four batches a pass, and outlives a failed removal.
The results of the run are in [docs/halvard.md](../docs/halvard.md).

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

The import took 932 s and gave 32,000,000 vertices and 4,732,420,370 edges, with the fingerprint `0a3a2f89c6b9e2b1da393b6a7f23804e5d7348933f3f2da911a86c2e4a7ed5f3`.
One holder's server ran out of memory while the edges were written. The import began again and resumed.

The epoch was saved on 56 machines:

    {'loss': 3.492602097704411, 'seconds': 443.64833324, 'bytes_between_nodes': 557545333768, 'peak_node_bytes': 1344647168, 'weights_sha256': 'e0b183145db664910a7aab97d89299b72726386f8c61c4949b3ddfbd72664adc'}

On 62 machines with `hub_degree = 5000` it had the same `weights_sha256`, and took 443 s.
