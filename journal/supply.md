# Getting tiles to the machines

Real machines share no file system. If each asks the submitter for what it needs, that one link carries the
dataset once for every machine that a partition's stages are spread over, and every hub's row once for almost
every machine. With 100 machines, that is the start-up time.

## One seeder for each tile

Among the machines that need a tile, one is its seeder, by a rule that all can work out from the plan. It alone
asks the source. Others ask the seeder, which fetches the tile on their behalf if it has not got there yet. So
nobody polls or waits for an announcement, and no state is shared. Whoever fails, the next in line is the source,
and after it any machine at all.

Eight agents on one host, with the stand-in at a tenth of its size (203 MB). What the submitter sent is the kernel's
count for its sockets. What the machines hold is what it would have sent without seeders.

| plan | each machine holds | all machines hold | the submitter sent |
|---|---|---|---|
| 8 x 1, hubs above degree 1,000 | 29-30 MB | 236 MB | 201 MB |
| 8 x 1, hubs above degree 100 | 65-68 MB | 536 MB | 201 MB |
| 2 x 4, a machine for each node | 102-103 MB | 820 MB | 201 MB |

The source still sends the whole dataset once: 16 s for the stand-in at 1 Gbit/s, by arithmetic. Only a source with
more than one link, such as a bucket, can do better.

## A copy keeps no record of what it has

A copy is the dataset's own files at full length, with holes. The alternative, a file for each tile, means 1.5M
files for Halvard and a second reader. A part is present if it passes its checksums, so a hole, a write torn by a
loss of power and a flipped bit are one case, nothing is synced, and there is no list to fall out of step. The price
is that a node's start reads its whole partition once more.

Parts are checked *before* they are written. A tile's rows may overlap a hub's row that a running node reads, and a
bad peer must not be able to spoil it.

## Replacing a machine with the submitter gone

"Fetch only your own tiles" and "outlive the submitter" conflict: a partition that lives on one machine dies with
it. So the next machine in a ring also fetches that partition's tiles, after its own. That doubles the cache, and
covers any loss but that of two neighbours at once. Parity would cost less disk, and was not built. Buckets need no
spares, and `spare_tiles = false` declines them.

A machine that cannot get its tiles is not at fault. Counted as a node's own failure, it would have ended the run
after five tries in under three seconds, so it has a cause of its own and is retried for ever.

## Buckets

`object_store` 0.13, tested against the Versity S3 gateway. Version 0.14 brings `aws-lc`, a second cryptography
library to compile beside `ring`. The client joins ranges that are up to 1 MiB apart, which for scattered hub rows
could mean gigabytes in one call, so it is given 64 ranges at a time.

## A lost seeder

A mirror's row has no digest but its tile's. So when a seeder was lost, every other machine took nearly all of that partition's features from the source, which then read 1.9 times the dataset with one of six machines lost.
Now each of those tiles has one deputy among the others, which takes it once and gives them their rows. The source reads 1.24 times the dataset, since the successor needs the tiles too.
The spare copy's holder was not made the only deputy, as a plan need not have one, and all would wait for its link.
