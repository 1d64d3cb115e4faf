# Sums over neighbours, in registers

**Decision.** A sum of any width is made once, in registers, and a total is finished once, with both of its checksums taken there.
Scales come from vector gathers. Intel's processors fetch rows in two stages, and float32 rows that are all zero are not read where most are. No bit of any result changed.
Totals, and sums of odd widths, have since been [made twice again](bugs/slips-in-entry-wise-work.md).

| each change by itself, on one core | before | after |
|---|---|---|
| a term of 100 floats, ns: in a vertex's own list; in a list of two | 26.9; 71 | 21.9; 61 |
| a term of 7 floats | 23.0; 48 | 11.1; 39 |
| a term of 100 bytes | 36.7; 88 | 18.0; 73 |
| and those widths are summed | twice | once |
| a term of 256 bytes, with AVX-512 | 14.6; 28 | 12.6; 27 |
| the same with AVX2 | 23.0; 36 | 20.8; 34 |
| a term of 256 floats, fetched in two stages | 50.2; 125 | 48.0; 118 |
| finishing 256 columns to 8 bits, ns | 2 x 42, and a checksum | 64 |
| all of the stand-in's scales, ms | 140 | 77 |
| the gathers of the last layer's gradient, with a tenth of the vertices labelled, against another layer's | 1 | 0.45 |

These are the kernels on the stand-in's real lists, with old and new taking turns every 4,096 vertices. The last line is from a profile of 11 partitions.
All figures here are from a busy, shared Xeon, where one kernel's time moved by a third from minute to minute. Compare only within a line. Widths of 64 and 512 moved by under 10%, either way.

| processor seconds of a whole run of 4 layers on the tenth, with its start | before | after (d3353441) |
|---|---|---|
| GCNII x 256 as 11 partitions, 4 epochs: float32; int8 | 58.0; 44.5 | 57.3; 43.8 |
| GCN x 100 as one, 6 epochs | 31.9 | 22.3 |
| SAGE x 100 with dropout in int8, likewise | 46.2 | 30.4 |

Each pair ran once, at the same time on the same cores, and gave the same hash. **Odd widths gain 1.4 to 1.5 times, and the main job only 1 to 2%,** which one pair cannot tell from noise.

## The floor

One core here reads a random row of 1 KB in 80 to 90 ns, and adds one from its own cache in about 15. A vertex has 29 terms, of which 3 to 6 miss the cache, and memory hardly overlaps
arithmetic. So its own list needs 0.7 to 1.0 µs, and takes 1.25 in a program of its own. As 11 partitions of the stand-in, in ns for each vertex and exchange:

| gathers, with other partitions' lists and the hubs' | scales | finding lists and calling kernels | prefetching totals and old rows | finishing |
|---|---|---|---|---|
| 1,760 | 110 | 140 | 125 | 50 |

So **the gathers are four fifths,** and about twice the floor of a vertex's own list. The checksum of the old rows is not counted here.

## What changed

- **Checksums.** A total was finished twice so that its seal would not bless a flip. Now the kernel adds up each integer as it loads it, and each result as it stores it. The first must equal the sum of the parts' checksums,
  and the second is the seal. An 8-bit row reads its total twice, for the peak and for the entries, and the checksum is the second reading's. Wide totals and those with a scale for each column are still rounded to 8 bits twice.
  `no_bit_that_flips_in_a_total_before_it_has_become_a_row_changes_the_gradient_unseen` aims at them. A processor's slip while finishing is now as unseen as one while gathering.
- **Odd widths.** Their last columns were summed in memory, and so all were summed twice. A row's last register is now loaded under a mask. 8-bit terms that are too large for 16-bit lanes stay in registers too.
- **8-bit terms** are bound by instructions, and not by memory. `vpmaddubsw` picks every other byte, widens it and shifts it, so 32 columns take three instructions for four. The columns are put in order once for a list.
- **Two stages of prefetching,** in a C program of the same loop, in ns a term of own lists and of lists of two:

| 6 rows ahead to the second level | 16 ahead | 24 ahead, and 3 ahead to the first level | 16 and 2, both among the loads | only every other line | only a row's first 4 lines |
|---|---|---|---|---|---|
| 45.7; 89 | 44.6; 88 | 42.4; 83 | 39.7; 79 | 55; 119 | 56; 127 |

  The kernel uses 16 and 3, before the loads. AMD's processors [keep their way](processor-time.md).
- **Rows of zeros** are known by their peaks, which are sealed. A sample of 256 peaks decides whether to look, so other exchanges pay nothing. It is one exchange in 64 of the main job, and one in 4 at two layers. 8-bit rows are still read.

## What failed

- **Finishing each total as its last part is added** (1f29178c). It saves a sweep over the round, which we took for a trip to the last-level cache. As 11 partitions of the stand-in, the work around
  the gathers rose from 2.7 to 3.3 core-seconds, scaled by the products' time: parts must be counted, and which is last cannot be predicted. As one partition it saved under 1% of an epoch.
- **A checksum kept in a captured struct** stopped the compiler from vectorising the 8-bit finish, since a store of a byte might change it. That kernel was a tenth of an epoch until a profile showed it.
- **The first new 8-bit kernel was slower on short lists,** 39 ns against 34. It looped until the list was done and took any width, so the compiler set up every mask first.

## Not built

- *Pushing rows to the giant hubs.* Their four lists cost one more reading of the matrix in order, which we estimate at 6% of the gathers and under 2% of an epoch. But their totals would be complete only after all rounds, and their mirrors wait for those.
  Each exchange would end with two more trips over the links.
- *A cheaper check of an exchange's inputs.* It must follow their last reading, and so is done as they are written over, when the lines must be fetched anyway. Checking each term against a row's own checksum would add a fourth instruction to every three.
- *Non-temporal stores, and totals that never reach the matrix.* Parts are added to a total, and the next pass reads it at once, so it must stay in cache. The old rows must be read for their check in any case.
- *Scales as bytes.* They would need a seal of their own, and a vector gather reads words.
