# Keeping the program small

**Decision.** A release build has one code unit for each crate, and optimises for size the crates that have no inner loop. Import is a program of its own,
which by itself took the mapped size from 34.9 to 26.8 MB, in a build with 16 units a crate. The table is from before that.
Arrow is now built for speed again, which reads a vertex's row 3 to 19% sooner and an edge no sooner (`benchmarks/read_tables.py`, medians of three turns on a busy host).

| | MB | seconds to build from nothing, on a busy host of 32 cores |
|---|---|---|
| 075f0b3 | 29.0 | |
| with Arrow, the buckets' writer and the split crates | 43.7 | |
| one unit a crate, and fat link-time optimisation | 35.3 | 727 |
| one unit a crate, and cold crates at `s` | 32.4 | 307 |
| that, and fat | 26.6 | 409 |
| **cold crates at `s` or `z`** | **31.8** | **165** |
| that, and thin (8b4e5b88) | 29.5 | 166 |

The host's load differed between rows, but for the last two. A few more small libraries were added to the list since.

A node's cap bounds its address space, and that holds the whole program, though little of it is ever resident. The budget allowed 36 MiB for the process.
When tables came to be read with Arrow (61cc948c), nodes of accepted plans died for lack of memory. The budget now follows the program's size (0de806c1).
But then a job in `test_embeddings.py`, which fits 16 nodes of 150 MB, was refused by 12 MB, as a user's job at its cap would have been.

**Wrong guess: that thin optimisation could only help speed.** It was chosen first, untimed. With AVX2, 3 epochs of int8 on the tenth then took 45,659 samples, against 30,890 for the same source built as before.
We think that the link step takes the last crate's level, `z`, and so vectorises no loop.

The budget allowed 8 MiB beside the program's size rounded up, and now allows 7. That leaves 7.7 today. At e29ac581 it left 6.3, and the tests of tight caps passed.

Fat optimisation gives the smallest program, but takes minutes on one core in every build. Raising a node's limit by the program's unused part would have weakened the cap.

A program of its own for nodes would end the matter, and was not built. An agent starts its nodes from its own open program, so that an upgrade in place brings no other arithmetic into a run.
A second file would have to be held open from the supervisor down, and matched to the first. Import has no such tie. Moving only `--edges` out saved 0.7 MB, as OGB's folders reach the same readers.
