# Import under a cap, and a format that can be trusted in pieces

Import must obey a node's 2 GB, give the same dataset on any number of threads, and take under a minute for the
stand-in. What it writes is read for days by processes that may not map it, on disks that may rot.

## What import costs

`benchmarks/import_scale.py` makes a source and imports it under a 2 GB limit on address space. The figures here
come from a shared 32-core host, and each gives the load, which is mostly other work.

| source | load | wall | CPU | peak address space | scratch |
|---|---|---|---|---|---|
| the stand-in, first version (60a8234) | 7 | 24 s | | under 2 GB | |
| the stand-in, final order | 34-64 | 42 s | | under 2 GB | |
| its edges with one feature | 119 | 31 s | 88 s | 0.52 GB | 0.64 GB |
| 18.4M vertices, 135M edges | 143 | 324 s | 638 s | 1.04 GB | 1.8 GB |
| CSV with string ids, 1.7M vertices, 10M edges, `--keep-order` | 240 | 11 s | 12 s | 0.34 GB | 0.24 GB |
| the same as Parquet | 248 | 17 s | 19 s | 0.36 GB | 0.25 GB |

Memory is about 55 bytes a vertex, not the "few" of the design: clustering holds an offset, a volume and a cluster
for each vertex of each level. Halvard's 400M vertices would take about 22 GB of a 256 GB node.

## Choices

- **One sort, with no merging.** The first pass counts degrees, so every run of tiles gets its exact stretch of a
  scratch file. Each edge is written once and read once, whatever the size of the graph.
- **Sizes that follow the cap never reach a result.** Buckets and tasks grow with memory. The batches of the
  clustering, the generator's streams and the fingerprint's blocks are fixed. A test imports with 1 MB and one
  thread, and with 4 GB and 16.
- **Threads cost address space.** glibc reserves 64 MB for each thread's arena, so import uses one arena, and one
  thread for each 120 MB of the cap.
- **Wrong guess: parallel writes are faster.** With 16 threads each allocating rows and writing its own part of
  `features.bin`, a third of all CPU time was spent spinning on locks. One allocation a block and a single writer
  took the quarter-size graph's features from 2.0 s to 1.0 s.
- **Wrong guess: atomic counters suit degrees.** All threads fight over the hubs'. Counting on one thread took the
  first pass from 2.8 s at load 58 to 0.8 s at load 119.
- **`.npy` headers are parsed by hand,** in 40 lines. `npyz` allocates whatever length a header claims, up to 4 GB,
  and multiplies its shape unchecked.

## Checksums

A mirror reads one hub's row, and a partial copy has holes. So each row has its own CRC-32, which covers its
position and is never zero; a tile's edges have one together. That is 0.4% more bytes at 256 features.

The first version missed two ways to train on wrong data in silence, both found by reading and now tested. A row
of *another* dataset with the same shape passed its checksum, as it would if a bucket were overwritten under a run:
checksums are now salted with the fingerprint. And a node that restarted after its folder was imported anew with
`--normalize-features` found the same counts and went on: it now checks the fingerprint.

## What was checked

- 20,000 random damages each to a dataset, to `.npy` files and to an `.npz`: no panic, no allocation over 2 MiB,
  nothing left behind, and no wrong data read from a dataset (`PROPTEST_CASES=20000 cargo test --test damage`).
- 1,500 damages to a Parquet file, under the cap: 1,236 were refused with exit code 2 and 264 imported; none
  crashed or hung. Parquet pages need not have checksums, so a damaged value can pass.
- A test copies and reads the last tile of a sparse dataset with 400M vertices and 12.5B edges. For real, a
  4.5 GB `features.bin` matched its source row for row, and two partitions trained on it to the reference's bits.
