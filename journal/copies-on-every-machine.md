# Every machine keeps its own nodes' shards

**Decision.** Two machines still get a whole copy of each epoch, and the epoch is saved when they have synced it. Every other machine now
syncs its own nodes' shards too, as *local shards*, for the latest epoch and the best. When no whole copy is left, the coordinator, `export`
and the collection into the run's folder put one together from those. Holders take each shard from their own nodes where they can.

| design | outlives both holders | traffic to save a checkpoint of C bytes on M machines | names in a record |
|---|---|---|---|
| two whole copies, as at 075f0b3 | no | up to 2 C | 2 |
| a whole copy on every machine | yes | none if each has all stages; else nearly M C | M, or 2 |
| local shards alone | yes | none, but up to C for the hash | M |
| **two whole copies, and local shards elsewhere** | **yes** | **none if the holders have all stages; else up to 2 C** | **2** |

Only the first and the last were built. The other rows are arithmetic.

## The problem

Eight machines ran one stage. The two holders of the latest epoch went, and the run waited for a person to type `--redo-lost-epochs`,
though six healthy machines had computed those very bytes and thrown them away.

## Why two whole copies stay

- `weights_sha256` is one SHA-256 over all stages, so some machine must read them all before the record can be written. Two that do so also check each other.
- A record goes to every machine and into every commit log. One that named all holders would cost M² names an epoch.
- A stage that only one machine runs needs a second copy anyway, and so do learned embeddings.
- Stores keep their format, and run folders of 075f0b3 need no migration.

Two whole copies put every piece on two hosts, so the rule for saving is as it was, and waits for no third disk. A machine instead keeps
its outbox, and so its nodes' leave to run further ahead, until its local shards are synced.

## What shaped it

- **The coordinator orders local shards; an agent does not start by itself.** That would be a round trip sooner. But the hash does not cover the optimizer's
  state, so a replica with a flipped moment could leave shards that pass every later check. The order comes once all replicas have agreed.
- **Shards are matched by the checksums of all the epoch's shards,** not by stage number. Two plans with equally many stages may cut the layers differently.
- **One node a stage on each machine writes,** so 32 partitions on a machine write once and not 32 times.
- **Only the latest epoch and the best.** With `keep_epochs = "all"`, local shards of every epoch would make each disk and each heartbeat grow with the run. The first
  version kept only the latest. That left the best epoch, which users export, on two machines.
- **They are not mirrored** to Slurm's shared file system, where M machines would write M times what the mirrors already have twice.
- **A failure to keep them stalls nothing.** A disk that really fails shows at the next record.

## What it costs

GCNII 32 x 256 on 11 partitions by 4 stages, on 11 emulated machines and a generated graph of 3,000 vertices, has a checkpoint of 25 MB. Nine machines
each kept four local shards, and the hashes were those of 075f0b3. From one saved epoch to the next took 6.6 and 6.1 s before, and 5.4 s in one run after. All ran on five busy cores,
so this shows no slowdown and proves no gain. A plan counts 3 more checkpoints on each machine, and those that are being saved.

## What was missed at first

The simulation's errors of reading struck only paths that began with `epochs`, so local shards were immune, and the test that they are waited for
could not pass. And tests of a lost epoch that destroyed "both holders" went on passing, or failed, for the wrong reason: the epoch was no longer lost. They now destroy local shards too.
