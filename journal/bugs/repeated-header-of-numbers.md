# A repeated header `0,1` became an edge

**Found by** a model, testing import's fixes.

**How it showed.** Two of pandas' files, joined and imported with `--header edges`, gave an edge from 0 to 1.

**Cause.** That line is also a common edge, so it passed wherever ids were numbers.

**Fix.** Refusing every such line would turn away most graphs that number their vertices from 0. So the other rows decide. The line is refused if they are in order but for it, or if a column has no other whole number. It is a row if it comes first or keeps the order. Among unordered rows nothing can tell, and it is a row with a warning.

**Cost.** A sound table in which that edge alone breaks the order is refused until its columns are renamed.

**Test.** `tests/test_tables_from_other_writers.py::test_a_repeated_header_of_numbers_is_no_edge_among_numbers`
