# S3: pairs that were labelled 0 became true pairs

**Showed** in `weekly/measured_negatives_become_pairs.py`. **Cause:** pairs had no labels, so the column or array was dropped with the usual warning.

| option | verdict |
|---|---|
| train on them as negatives | It needs a label on each stored pair, and so a new format. Left for pairs with labels. |
| refuse every label | Safe, but each user then filters a large table by hand. |
| **leave the negatives out, and refuse what is in doubt** | Chosen. The dataset is that of the true rows alone. |

A list of names for the column would miss `interacts` and `hit`. So an unused column or array is judged by its values: three at most, one of which is 0, -1 or a denial.
A score with many values and some zeros is refused if it has fractions or a name such as `score`. Other whole numbers are only warned of, since counts look the same. The unused columns are read in the same pass, as a table may be a pipe.

Import's revision is now 2, so that a dataset which took negatives for true is not replaced under its runs. **Test:** `tests/test_measured_negatives.py`.

At first `1`, `1.0`, `0` and `0.0` counted as four values, and so passed. Values are now counted in one spelling, and words apart from numbers.
The refusal of an edge table's own `label` also advised `--ignore-column`, which drops the pairs' labels too. It now advises another name.
