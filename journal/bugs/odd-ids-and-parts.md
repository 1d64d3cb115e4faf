# Odd ids and ordinary parts were misread

**Found by** a model, testing import and buckets.

**How it showed.** Parquet's `the` and ` the` became one vertex. Digests were refused if one was UTF-8 by chance. `year=*/*.parquet` was read as TYPE=FILE, and parts were refused if only some stored pandas' index.

**Cause.** Parquet's values went through the rules for text, a name before `=` was tested only for its parent folder, and parts were compared before the index was left out.

**Fix.** An id with and without white space in one batch of a column is refused, and other padding is warned of: keeping it would change datasets from padded SQL columns. Short bytes with a line end are written in hexadecimal, and bytes may hold a NUL unless trimming would change them, which at first merged packed addresses. A pattern of folders that exist is a path. An unused index may differ.

**Cost.** Parquet ids that differ only in white space are refused.

**Test.** `tests/test_tables_from_other_writers.py::test_parquets_odd_ids_are_taken_or_told_of` and `test_parts_may_be_named_from_within_and_differ_in_their_index`

**Left.** Ids written as `7.0` draw another split of vertices than `7`. Both are sound draws, and hashing the digits would change the fingerprint of datasets that runs depend on.
