# The precision that the guard on rounding advised ended the new run too

**Found** by the fourth record of clients' requests, in a trial of the promise that the advised precision lets `--from` go on.

**How it showed.** An int8 run with one column 3,000 times the rest ended at epoch 1, and advised int16 for two layers. With that line the new run ended at epoch 1 too, and advised float32. It cost one more start of a cluster.

**Cause.** The advice was always the next wider precision. But the measured harm saturates, and then says nothing of how many bits are missing:

| the column is larger by | 100 | 200 | 400 | 1,000 | 1,500 | 3,000 |
|---|---|---|---|---|---|---|
| int8's worst harm | 22% | 43% | 66% | 86% | 91% | 96% |
| int16 goes on | yes | yes | yes | yes | yes | no |

**Fix.** If a rounding loses over half, the advice is float32 (`crates/model/src/rounding.rs`).

**Cost.** Some layers for which int16 would do are advised float32, which is slower. No bit changes.

**Test.** `test_the_verdict_gives_the_line_that_mends_it[int8-100000.0-float32]` in `tests/test_harmful_rounding.py`.

**Still open.** The testing of that fix put the large column in only 2% to 20% of the vertices. The harm then saturates at 13% to 41%, so int16 is advised, and fails. No threshold tells these from the 22% above, where int16 does.
Always advising float32 would be right, and would slow a run of days to spare one restart. A trial of int16 before the advice would settle it, and was not built.
`test_so_it_does_if_only_a_few_vertices_have_the_large_column` is an expected failure.
