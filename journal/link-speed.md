# What the link layer costs an epoch

**Decision: keep the site's congestion control and 128 KiB of unsent bytes, and give each link a window of up to 4 MiB.** An epoch got
two thirds of what bare TCP carried on real machines, and the link layer was a suspect. Nothing in it moved the epoch, but for a window
that was too small.

These are seconds an epoch for GCNII of width 256 on 400,000 vertices, as 8 x 1 on eight machines of 4 cores. A trial build changed the
setting at every epoch, in turn. Single epochs of one setting differ by a tenth.

| window | unsent | | uncapped, 4 layers, mean of 6 | at 1 Gbit/s, 3 layers, packed sums, mean of 8 |
|---|---|---|---|---|
| **3 or 4 MiB** | **128 KiB** | **BBR** | 2.92 | 3.66 |
| 3 or 4 MiB | 512 KiB | BBR | 2.80 | 3.63 |
| 4 MiB | 2 MiB | BBR | 2.84 | |
| 1 MiB | 512 KiB | BBR | 2.82 | |
| 8 MiB | no limit | BBR | | 3.76 |
| 3 or 4 MiB | 128 KiB | Reno | 2.85 | 3.54 |
| 3 or 4 MiB | 512 KiB | Reno | 2.74 | 3.60 |
| 4 MiB | 2 MiB | Reno | 2.92 | |
| 16 MiB | no limit | Reno | 2.80 | |
| a run of 7221172, just after | | | 2.78 | |

In whole runs of 6 layers, a window of 256 KiB took 4.57 s, one of 0.9 MiB 3.96 s, and one of 4 MB 3.61 s. So a node's links together get
half as much as one of its matrices, between 256 KiB and 4 MiB each. A small job then pays little memory, and a large one gets the
full window. A link carries at most its window in a round trip, so between distant sites it is the limit.

A later trial on 11 machines again found 1 MiB as good as 4. So since d7110e3 windows of over 1 MiB add up to at most 12 MiB, and the links of a
stand-in job's node take 16 MB in place of 53.

## The link layer alone

`cargo run --release -p stratum-wire --example throughput` trades frames of 256 KiB among all the machines, with no computing.

| one machine's MB/s, and its process's core-seconds a GB | bare TCP | plain | encrypted |
|---|---|---|---|
| window of 256 KiB | 394; 0.38 | 329; 1.46 | 315; 2.41 |
| 768 KiB | 342; 0.47 | 338; 1.49 | 333; 2.29 |
| 4 MB | 377; 0.44 | 372; 0.90 | 386; 1.61 |
| 8 MB, and no limit on unsent bytes | 375; 0.41 | 382; 0.60 | 356; 1.17 |

The last row shows what checksums and the copy of unacknowledged bytes cost: 0.2 core-seconds a GB. The rest is waking up, since no
socket tells when a full window opens, and the sender looks every half millisecond. On one host the same job took 2.14 s an epoch before links could
resume and 2.15 s after, each the mean of 16 runs.

## Where the missing third is

- **Part of it was the yardstick.** In one bare all-to-all the eight machines received 257 to 358 MB/s. An epoch waits for its slowest
  machine, so its 201 MB/s was 64% of their mean but 78% of what it could have had.
- **The rest is idle links.** Sampled every 20 ms, the two slowest machines' links carried next to nothing 15 and 18% of the time, and the
  others' 21 to 25%. Every machine had 28 to 49% of its cores idle. That is the exchange's overlap ([all-to-all.md](all-to-all.md)).

**Wrong guess: the processors are the limit,** since these machines' links are tunnels that take more than a core.
