# C30: Small cases in import and output

**Showed** in `data/small_cases.py` and `typed/small_cases.py`. Leaks were missed where only one of edges and pairs had
named types. `NA` was known in one column of labels only. A `HeteroData` had a conversion of its own, without bfloat16.
A last name without a newline was lost. An id with a tab split an answer, and is now written with `␉`. An output
replaced a link, which is now followed if it is the user's, or a pipe, which is refused. The cache is C10's.

**Tests:** one for each in `tests/test_import_whole.py`, `test_names.py` and `test_planted_data.py`, which fail without
the fixes. **Cost:** none.

**Tried again.** Of two ids that differed only in a tab and `␉`, one got the other's answers. A name that stands for two is now refused
when it is asked for (`test_an_id_that_stands_for_two_vertices_is_refused`, which fails without that). Links as outputs held.
