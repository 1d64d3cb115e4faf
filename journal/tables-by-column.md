# Reading tables by column

**Decision.** A table is a list of *units*: a group of a Parquet file's rows, or a whole part of text. Any thread reads a unit into batches of Arrow's
columns, and finds its ends in a hash table made for that. Results are joined in the order of the rows, so threads and memory change no bit.

| µs, in three turns each | 075f0b3, by row | 61cc948c, by column |
|---|---|---|
| an edge in Parquet, integer ids | 1.62, 1.61, 1.57 | 0.115, 0.077, 0.069 |
| an edge in Parquet, ids of 20 letters | 2.11, 0.84, 0.84 | 0.139, 0.082, 0.074 |
| an edge in one CSV file, the same ids in quotes | 0.56, 0.55, 0.68 | 0.27, 0.27, 0.32 |
| a vertex with 64 features, integer ids | 10.4, 10.4, 12.5 | 1.48, 1.07, 0.96 |
| the same with ids and labels as text | 11.7, 7.8, 7.9 | 1.09, 0.51, 0.50 |

This is `benchmarks/read_tables.py` on two cores of a host whose other cores were busy, which is why turns differ. More cores were not measured.

## The problem

Import built every Parquet row as a list of boxed values, unused columns included, and wrote each integer id out as text to hash it twice. That came to an
estimated 11 hours for 400M vertices and 12B edges. Every table had to be one local file, and all were opened at once.

## Options

**Ids.** An integer is hashed as eight bytes, and text that is an integer's plain digits as that integer, so `7` in Parquet finds `7` in a CSV and `007` does not.
A slot has 96 bits of the hash and the vertex, so a lookup touches one cache line, and 64 lookups wait for memory together. The column reader and this table
came in one commit, and were not timed apart.

**What stays on one thread.** Ids and classes are numbered as they appear. In a profile of the vertices that was about 40% of the work, which limits what more cores can gain.
A fifth of it was `memcmp` on two empty strings, and almost a third went to inserting ids and growing their table. Comparing lengths, and sizing the table by the footers, took
a vertex with an integer id from 0.46-0.49 to 0.32-0.37 µs. With ids as text no gain showed. Features are written to their places by the threads that decode them.

**Workers.** The edges' units are tasks of the import, so workers share them and a killed import keeps them. A task numbers its own types, which are renumbered
as they are read. Every process still reads all vertices for itself, and all edges too if their ends become vertices. This was not timed.

**Text** still goes through the `csv` crate, which then fills Arrow's columns. Arrow's own reader gives no access to a record, which the checks for stray quotes, blank rows and
R's short header need. A file cannot be cut at a line end without knowing whether a quote is open there, so one file has one thread. Passing over blocks without a quote
took an edge from 0.29, 0.35 and 0.41 to 0.23, 0.29 and 0.34 µs.

**Memory.** The old count of each column's dictionary and page was too low for Arrow: a table of 100 columns peaked at 50 MB under a cap of 45. It now has a quarter more, and 3 MB.
Results that wait for their turn are counted in bytes, not in batches, since a batch whose features are written holds next to nothing.

**Buckets.** Parquet's reader asks for each page's header and body apart, which would be two requests a page. So a unit's columns are copied to their places in a sparse
scratch file, in eight requests of 2 MiB at a time, and read from there. A bucket cannot swap two datasets, so import refuses a prefix that has one, and writes the manifest last.

**A drawn split** is a hash of the id, or of a pair's two ends in either order. Exact shares would need all rows before the first could be placed. With the hash, each edge knows
by itself whether its pair is held out.

## What went wrong

- Vertices taken from the edges have no table to be checked against. At first a rounded float, `1.23E+11` and a line `# end` each made a vertex. They are now refused, as BioGRID's `-` is.
- 35 types of column were imported in five roles with the old reader and the new. Where both accept a table, the fingerprint is the same. Times in nanoseconds had passed for numbers, and are now refused as
  other times were. Times, tiny floats and lists are spelled differently as ids or types.
- The damaged byte on which the row reader panicked does no harm to Arrow's, and hundreds of other changed bytes gave no panic either. The guard stays, with a test of its own.

## Not done

Each kind's rows still store all kinds' columns, most of them zeros. Storing only a row's own span needs another layout of `features.bin`.

## Each kind stored every kind's columns

Eight kinds of 256 features took eight times their size. A row is now stored as a window of neighbouring columns, if no row needs more than three quarters of them, and that dataset takes 1.12 times its features.
Import finds the window from the values, so it also serves a `HeteroData` and one-hot rows, and no bit of training changes. Spans from the tables' names would have served only tables.
Rows of different lengths would save more where one kind is far wider than the rest, but every partial copy finds a row by its position. A `HeteroData` is still laid out whole in Python's memory first.
