# Learned embeddings are saved where they are trained

**Decision.** An epoch is a set of pieces, each with its holders, and every rule about copies holds for each piece. An epoch without a split table is one piece.
With one, each shard is a piece, which goes to the machine that wrote it and to that one's partner. A machine that starts reads only the rows of its own nodes.

| with a checkpoint of C bytes on M machines, and Adam | whole copies, as at 075f0b3 | spread |
|---|---|---|
| most that a disk holds of one epoch | C | 2 C / M |
| most that a machine receives for a save | C | C / M, and C / 3 for the two that hash |
| what a machine receives to start | C | its mirrors' rows and 4 bytes a vertex; under a new plan, C / M more |
| losses that cost an epoch | its two holders | any machine and its partner |

## The problem

Two machines fetched all of every epoch, and every machine all of the one that it started from. For 400M vertices and 256 columns that is 1.2 TB each time.
The table above is arithmetic.

## What a save takes

`benchmarks/spread.py` trains GCNII 32 x 256 with learned embeddings on the stand-in's tenth, on 8 emulated machines that share 3 cores and one disk. A checkpoint is 550 MB,
of which a disk has 131 MB, or 157 with the dense weights. A save lasts from the first node's first write to the announcement. Each row is one run on a busy host, so differences of a second mean little.

| build | an epoch | a save | of that, hashing |
|---|---|---|---|
| the first | 27.2 and 33.8 s | 3.4 and 3.6 s | |
| the same with 1 layer | | 4.5 s | 1.9 s |
| 1 layer, reading the next piece of each shard while one is hashed | | 3.1 s; under the profiler 3.4 and 3.8 s | 1.1 s |
| also zeroing a received frame in one step, on a far busier host | 70.4 s | 3.6 s | |

So on the quieter host a save took 11 to 13% of an epoch, where the goal was 10%. Nodes train on meanwhile, and wait only for their own write, at most 0.4 s. The last row does not
show what its change gains; the byte-by-byte fill had been 4% of the run's samples. Writing and syncing the same 1.1 GB from one thread took 1.2 s. Whole copies were not timed beside it, nor were separate machines.

## What was weighed

Only the choice in bold was built.

| question | options | why |
|---|---|---|
| where rows lie | in local shards; **in a copy that has only some shards** | Copies already had repairs, labels, mirrors, scrubbing and hand-overs. Local shards of dense epochs are still a thing of their own. |
| the hash | a sum of rows' hashes; **the same SHA-256, streamed** | Users compare `weights_sha256` with an export's bytes and with older runs. |
| when shares are synced | at once, and given the hash later; **once two machines agree on it** | A copy without a hash would be one more state. Overlapping the two would save about 1 s of the above. |
| what a start reads | every shard that has one of its rows; **the rows, checked by a term for each** | Mirrors are in nearly all shards. The terms take 8 bytes a vertex. |
| the partner | the first machine in another rack; **the next in a ring round which racks alternate** | All of a rack would have chosen the same machine. |

## What went wrong

- A share was synced as if its shards were numbered from 0. Every other machine then reported a failing disk, and two took all shards and saved the epoch. The simulation told it only as a standstill.
- One rotten shard at first condemned its whole share, so rot in two different shards of two partners lost an epoch of which every shard was intact. The good part now counts.
- Epoch 0 was cut by the square root of its size alone, which gave a small table two pieces, and both to one machine.

## What is weak

- SHA-256 is serial. At 400M vertices each of two machines reads 410 GB for a save, which is 6 minutes at 10 Gbit/s. Only another definition of the hash would end that.
- `stratum train` makes epoch 0 on one thread, in the run's folder, and sends all of it. Collecting, the backup and a check by recomputing also bring a whole epoch to one disk.
- Any of M pairs of machines now loses an epoch, where one pair did.
- At a start every machine is sent the holders of every shard, and reads every shard's ids. That was not tried beyond 12 machines.
