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

**Fix.** In the sound job, 37 to 82% of the rows were even, and the others lost 2 to 5%. So uneven rows are now spared 5%, times the root of the even rows' share. Nothing is spared if all rows are uneven, and next to nothing if few are.

| uneven rows | the harm by class at which one rounding ends a run: before either fix | first fix | now |
|---|---|---|---|
| all, or very few | 2.7% | 6.8% | 2.7% |
| a tenth, or nine tenths | 2.7% | 6.8% | 3.1% |
| half | 2.7% | 6.8% | 3.7% |

The last row cannot stay at 2.7%, since that is what the sound job reads. The third release had no harm by class, so the guard is nowhere laxer than that release's.

**Tests.** `test_sound_uneven_rows_do_not_end_the_manuals_job_for_links` in `tests/test_harmful_rounding.py` fails with neither fix, and `test_nor_a_slight_harm_to_a_quarter_of_them` in `tests/test_hidden_harm.py` with the first.
