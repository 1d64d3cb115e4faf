# Saving: where copies go, and what etcd is trusted with

*etcd is no longer disposable. See [pauses.md](pauses.md).*

An epoch must be on two machines before anyone is told, the run must outlive etcd's data, and a member with an old
disk must not vote. Saving must cost under 2% of an epoch of minutes, and must not slow one of 50 ms.
[docs/protocol.md](../docs/protocol.md) has the result. Timings are from a 32-core host at a load of 140 to 270
unless they say otherwise, so trust only their ratios.

## Whole states, not events

The first choice was between a protocol of events (vouch, copied, commit, ack) and one of whole states, where every
message says all that its sender knows or wants. Only the second was built. Events need acknowledgements, retries and
a catch-up path for each kind of restart, and those rare paths are where the bugs would be. With states, a restarted
process takes the same path as any other. The price is bytes: a report lists every epoch that its machine holds.

## Two machines hold all of an epoch

The alternative was each shard on its writer and one neighbour. It spreads the load, but `weights_sha256` needs all
shards in one place, and an epoch's fate would hang on up to twice as many disks as there are stages. The stand-in's
state is 26 MB, so two holders it is, drawn by lot for each epoch. Each hashes the weights from the files that it
wrote, and the commit needs both hashes to agree.

A copy is named by its epoch alone, not by the generation or grid that made it. A job has one history, so a copy left
by an abandoned generation is as good as a new one, and ledgers never need the reconciling that Raft's logs do.

## etcd is disposable

The usual way is to restart a member from its disk. But a disk that was rolled back cannot be told from a good one,
and its member may vote twice. Since the agents' ledgers must be able to rebuild etcd anyway, no member ever reads its
disk: one that restarts is removed and added anew, and when there is no quorum to do that with, the agents found a
new cluster. Then its syncs buy nothing. Three members, 300 writes of 600 bytes, five starts each:

| | median write | 99th percentile | first write after start |
|---|---|---|---|
| etcd's defaults | 2.7 ms | 101 ms | 0.5-1.6 s |
| no syncs | 1.2 ms | 10 ms | 0.6-2.5 s |
| **no syncs, elections in 500 ms** | 1.3 ms | 9 ms | 0.3-2.3 s |

Killing the member that leads holds saves up for 0.8 to 2.6 s, and killing another for 0.1 s. Neither is a stall. With
a kill every second or two, faster than a successor can join, 3 of 15 kills did raise one.

The client is etcd's JSON gateway through `ureq`. `etcd-client` needs `protoc` at build time and an async runtime, for
what are seven blocking calls.

### And so it needs no disk

Without syncs a member still waited for its writes. When every disk blocked for 3 to 5 s at a time, the lease ran out in 10
of 23 such faults. A longer lease would have slowed every election after a real loss. The files went into memory instead:

- **`/dev/shm`** works for anyone, but may be small, and keeps the files after `kill -9`.
- **A tmpfs over the member's folder** needs a mount namespace, which holds on to the machine's other mounts too.
- **A tmpfs that is mounted nowhere** (80ee38c, the only one built) is the member's working folder and has no other path,
  so the kernel frees it with the process. An ordinary user gets it in a user namespace. Where neither is allowed, or
  system calls are filtered, the member uses the disk as before.

With it, 18 such faults raised no stall. The log's segments were cut from 64 MB to 1, and a member had 2.3 MB of files after
five minutes. The first try did not start at all, because etcd asks for its folder's path. It is now told `/proc/self/cwd`.

### Wrong guess: slow starts were the scheduler

Starts were either quick or a second or two slower, and one took minutes on a thrashing host. The blame fell on
processor time, so agents now run before nodes (d0071f8). That may matter with 1,000 nodes, but it did nothing
here. The real cause was that members which start in the same instant each ask the others whether the cluster exists,
and wait a second for each that listens but does not serve yet. Seconds from the first agent to a coordinator:

| | runs | median | worst |
|---|---|---|---|
| agents at ordinary priority | 7 | 1.37 | 2.54 |
| agents at raised priority | 7 | 1.44 | 2.53 |
| members started together (075be44) | 12 | 2.24 | 2.57 |
| **members started 120 ms apart** (50cf980) | 12 | 0.48 | 0.88 |

## A fetch that is no longer needed

A disk that was full, and comes back, may be asked for an epoch that two others then save first. The outboxes drop its shards,
the fetch fails, and that used to end the generation. The fetcher may not have heard yet that the epoch is saved, so looking
at its own ledger would leave a race. A failed fetch is now a fault only if a directive that comes half a second later still
asks for it (3348482). A real failure is told that much later, and one that a retry cures is not told at all. This was
checked by a transcript test, and was not reproduced with real processes.

## What saving costs

Nodes write their shard and train on, up to four epochs ahead. So saving can cost them the write, and a wait if it
falls that far behind. From `nodes.json` of the full stand-in job on separate machines; the write is timed together
with the optimizer's step, so this is an upper bound:

| nodes, machines | epoch | waiting for saves | steps and shards, all stages |
|---|---|---|---|
| 50, 50 | 68.7 s | under 0.1 ms | 76 ms |
| 64, 32 | 74.6 s | under 0.1 ms | 40 ms |
| 1,000, 50 | 67.6 s | under 0.1 ms | 121 ms |

That is under 0.2%. On 32-layer Cora (4 nodes, 2 machines, three runs of `benchmarks/recovery.py`) nodes never waited
either, but agents, etcd and the coordinator took 12 to 16% of all processor time: about 35 ms an epoch, most of it in
the agents, which encrypt, check and hash two copies. With spare cores that is hidden. With none, it is what a very
small job pays.

## Mistakes that only showed from outside

- The log was flushed but never synced, so a loss of power emptied it, and `status` then said epoch 0.
- `stratum train` made the initial weights before planning, and took 48 GB to refuse a model that was too large.
- `export` asked a dead machine again at every step, by which time the epoch had been removed. It now waits once. From
  a run with very short epochs it takes the newest copy first and checks its record afterwards.
- Reading copies back hit the page cache, which proves nothing of the disk. Reads now evict first.
