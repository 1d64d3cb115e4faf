# One large row, or one that was not finite, blinded the guard on rounding

**Found by** the testing of the engine's numbers against float64.

**How it showed.** A job that the guard ended was passed once an isolated vertex had features 10,000 times the usual.

**Cause.** All rows' errors were divided by all rows' squares, so the largest row made the denominator. A harm that was not finite was skipped.

**Fix.** Rows are also summed over their own peaks, and the greater harm counts. Those sums cannot overflow. A row that is not finite is left out, and a harm that is not finite counts as a total loss.

Over its peak, a harmed row's useful entries are tiny, and sound rows outweigh them. So rows are sorted into three classes by how few steps their smallest quarter has. Each class has its own harm, and counts by its number of rows.

**Failed attempt.** With two classes, a column of 100,000 times the rest still passed: the few sound rows that fell among the uneven ones outweighed all others.

**Sound jobs.** None of these int8 jobs read more than the usual in any rounding. The figures are the greatest in any batch. DeeperGCN 28 x 64 passed 6 epochs. The manual's other jobs and seeds were not run again.

| job | epochs | rows | finished sums | terms | gradients |
|---|---|---|---|---|---|
| GCNII 32 x 64, Cora | 1,000 | 1.47% | 2.44% | 0.02% | 1.4% |
| GCNII 16 x 256, Pubmed | 8 | 1.00% | 1.05% | 0 | 1.8% |
| GCNII 32 x 128, the stand-in with 51,000 vertices | 3 | 0.61% | 0.53% | 0.47% | 0.8% |
| GCNII 16 x 64, the same directed, 1% labelled | 10 | 0.53% | 0.56% | 0.23% | 0.8% |

**Cost.** A measured value has 8 sums a column for 2, in memory and in each batch's reduction.

**Test.** `test_one_large_vertex_hides_no_harm_to_the_others` in `tests/test_hidden_harm.py`.

## That fix stopped a sound job

**Found by** running the manual's jobs again. GCNII 8 x 64 on Cora's links ended in two int8 seeds of five, though its outputs were under 0.7% off. By class, its rows read up to 2.7%, and 0.4% as they are.

**Cause.** The classes were held to the usual harm of all rows together. An uneven row loses more of its useful part, even where that does not matter.

**First fix.** In 8 bits, the harm by class was divided by 2.5. That made the guard as much laxer wherever one large row hides the others.

**Fix.** In the sound job, over a third of the rows were always even. Either the others lost 2 to 5%, or a handful lost half of a tiny part. So the harm by class is now spared 4%, as a square, times the even rows' share.

| uneven rows | the harm by class at which one rounding ends a run: before either fix | first fix | now |
|---|---|---|---|
| all | 2.7% | 6.8% | 2.7% |
| half | 2.7% | 6.8% | 3.9% |
| a few | 2.7% | 6.8% | 4.8% |

The last two rows cannot stay at 2.7%, since that ends the sound job. The third release had no harm by class, so the guard is nowhere laxer than that release's.

Twenty further seeds of that job then ran to their ends.

**Failed attempt.** Sparing only the uneven rows, by 5% each, kept the last row at 2.7%. It passed the manual's five seeds, and ended seed 6, in which five rows of 2,300 lost half.
Telling that from real harm would take knowing whether a few large rows make most of the plain sums, which no gauge measures.

**Tests.** `test_sound_uneven_rows_do_not_end_the_manuals_job_for_links` in `tests/test_harmful_rounding.py` fails with neither fix, and `test_nor_a_slight_harm_to_a_quarter_of_them` in `tests/test_hidden_harm.py` with the first.
