# A label of -999 was trained on

**Found by** a model, testing tables as they are saved.

**How it showed.** A survey's mark for a missing value became a regression's target.

**Cause.** Only words were doubted as marks.

**Fix.** With no `--task`, a row of nines that is the lowest label, and over twice as low as the next, is refused until the user says what it is.

**Cost.** A regression whose true lowest target is such a number needs `--task`.

**Test.** `tests/test_tables_in_doubt.py::test_a_row_of_nines_far_below_all_labels_is_doubted`
