# Import on all threads

**Decision.** Tasks read the tables of vertices, and do all that needs no earlier row. What does need one is listed as a few *findings*, which every
process goes through in order. The map of ids is filled on all threads, and so are the passes between steps. Without `--memory`, buffers and threads follow the machine.

| 5M vertices and 150M edges in 64 Parquet parts, 32 quiet cores, seconds | b704d41e | now |
|---|---|---|
| reading vertices | 1.6 | 0.4 |
| reading, checking and weighing edges | 3.8 | 1.8 |
| the first clustering | 7.9 | 6.8 |
| ordering each community | 9.5 | 2.5 |
| writing and syncing | 3.9 | 2.3 |
| **all: the median, and the range of three runs in turns** | **27.1** (26.7 to 29.3) | **13.8** (13.6 to 14.2) |
| core-seconds | 240 | 217 |
| between steps, which every worker spends | not timed | 2.12 to 2.18, or **0.43 µs a vertex** |
| of which in the first clustering | | 1.39 to 1.47, or 0.29 µs |

`benchmarks/import_parts.py` imports such a graph. It was written after these runs.
The phases are those of the median run. Ids are random 64-bit integers, a vertex has 4 features, and the fingerprints are the same. At today's cost the cores need 6.8 s. Most of the gain in
ordering communities should be from the larger tasks and an arena of `malloc` for each thread, but those were not timed apart.

| the same import on 4 busy cores: seconds of the program's own thread between steps, one run each | with the passes on all threads | and with vertices read by tasks |
|---|---|---|
| ids, labels and splits | 3.29 | 0.08 |
| the first clustering | 1.88 | 1.38 |
| removing scratch files, which the second column does on all threads, and all else | 1.10 | 0.44 |
| µs a vertex | 1.25 | 0.38 |

b704d41e took 1.35 to 1.7 µs a vertex between steps, on another crowded processor.

## The problem

Every worker turned each id into text, put it in the map, and coded its label and split, on one thread. At 400M vertices that is five minutes which no number of machines shortens.
Without `--memory`, import sized itself to 2 GB, and so used 16 threads of any host. Three ordinary tables made every worker do all the work:

| the table | what every worker did | now |
|---|---|---|
| has a column of row numbers | copied all features without it | the column is left out as rows are read |
| has its features as text | parsed and kept all of them | each file is a task |
| may have unknown ends, or there is no table of vertices | read and kept all edges | tasks list the new ends, and then read the edges as usual |

## Choices

The rules for tables are written for one row after another, and datasets and messages had to stay as they were.

- **Labels.** A task converts numbers itself. For text it lists each distinct cell, and then how often the known ones have come since. Every process gives that list to the old rules. The counts are
  listed before each new cell, since the 4,097th name is judged by the counts at its row. The labels of the vertices are never written: later tasks compute them from a code for each row.
  One task for all labels would have been simpler, but does not shrink with more machines.
- **The first bad row.** A task cannot know whether an earlier one holds a repeated id. So it notes its refusal with the rows before it, and refusals are raised in the order of the rows. A note outlasts
  its process, so a part that cannot be opened is still the task's own error.
- **Repeated ids.** Threads claim slots with an atomic exchange. The least vertex keeps a key, so the least of all losers is the first repeat, in whatever order the threads came.
  The map asks for huge pages. Reading the edges then took 21 core-s for 26, together with keeping a task's columns in memory; the two were not timed apart.
- **Row numbers.** Whether a column repeats is judged among its 1,024 least values so far, which a task does not know. It lists the values that were among its own least, and none from its first repeat up.
  Taking any repeat within a task for one would have refused some tables that were accepted.
- **New ends.** Tasks run in waves that double, and list the ends that were unknown when their wave began. One wave would list most ends of a large graph, since a task sees few repeats. A shuffle by key would
  list each once, but reads the source three times. Waves read it twice, so a process that is alone still numbers ends as it reads.
- **Sizes.** A shared import without a cap has tasks of up to 32 MB, which a worker with 2 GB for each thread can run on all of them. With `--machines`, a step gets three tasks for each thread, down to that size.
  Neither was timed on several hosts.

340 random tables were imported by b704d41e and by this build: alone, under a cap, and with a worker. They had text ids, repeats, unknown ends, kinds, pairs and twelve sorts of label,
and over half were refused. All files, warnings and errors were the same, but for three tables that a cap of 30 MB refused. One of those took 28 MB before and 30 MB now.

## Measurements in a file of text

Without `--task`, every process goes through each such label again, to compare its spelling with the first 4,096. A task cannot do that, as it does not know them.

| one CSV file of 2M vertices, 4 crowded cores: seconds to read it, three runs in turns | b704d41e | 546b66be | now |
|---|---|---|---|
| labels with all their digits | 1.7 to 1.8 | 2.4 to 2.7 | 1.8 to 2.0 |
| labels with two decimals | 1.6 to 1.8 | 2.7 to 3.1 | 1.9 to 2.0 |

Each label is now parsed once on each side, and allocates nothing. A task remembers fractions only among its first 4,096 texts, and lists no counts before a new number. These were not timed apart.
Remembering all of them took 3.6 to 4.5 s. The whole import takes as many core-seconds as b704d41e's, or fewer.

## A second comparison

Another model imported 532 other random sources with b704d41e and with 546b66be, alone and with a worker. Of those 211 were accepted, and all files and messages were the same.
Reading the code found [one wrong result](bugs/codes-that-are-one-number.md). It also showed that buffers took their share of all of a `ulimit -v`, which now counts as free memory does, down to b704d41e's 2 GB.

## The clustering's passes

Numbering the clusters, adding their volumes and loads, and sorting the communities were still on one thread. They now use all, and the arrays that are read at random ask for huge pages.
Sums of floats keep their bits, since each thread takes a range of clusters and goes through the vertices in order. Moves are still applied in order, but their volumes are fetched ahead.

| the first clustering of 10M vertices and 36M edges, 4 busy cores, two runs in turns | f57ee102 | now, but for the sort |
|---|---|---|
| seconds in which one thread alone ran, from `perf`'s samples | 1.60, 1.55 | 0.65, 0.26 |
| all seconds | 9.0, 8.9 | 12.3, 6.2 |

The host's load probably explains the slow run. The changes were not timed apart. The fingerprints were the same.

## What is left

- The first clustering applies all moves on one thread, and waits for all threads 920 times in this import.
- Every process numbers new ends on one thread, and labels that are text and mostly differ.
- One file of text is one task, where its reading and its numbering had a thread each. With names for labels, 2M rows take 2.1 s as before. Measurements with no `--task` take up to a fifth longer, as above.
- A bad row is told only once all tasks have read their vertices, and what they wrote stays until the end. That is 22 more bytes of scratch a vertex than b704d41e's peak, and up to 60 with measurements.
- Every process reads all pairs, and with a drawn split of pairs all edges.
- The leader hashes `ids.txt` on one thread, at 0.02 µs a vertex.
