# An id first seen with an exponent became two vertices

- **Found by** the testing of import's fixes.
- **How it showed.** With no table of vertices, `1e+05` before `100000` gave two.
- **Cause.** A new id was compared only with spellings that have no exponent.
- **Fix.** The notations seen so far are kept and tried too, so both orders are refused.
- **Cost.** A new refusal: such ids must be written alike.
- **Test.** `test_one_number_is_never_two_vertices` in `tests/test_tables_from_other_writers.py`.
