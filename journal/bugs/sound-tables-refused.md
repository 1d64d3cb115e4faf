# New guards refused sound tables

**Found by** a model, testing import's fixes.

**How it showed.** A folder that Databricks had only appended to was refused, as was a project with `data/` and `metadata/samples.metadata.json`, and a short file from `xz -9` or `zstd --long` under a low `--memory`. Eight long parts on eight threads passed the cap in silence.

**Cause.** Each guard went by a sign: the number of commits, a suffix, and the window that a file declares. A window takes memory only as text fills it, but once for each thread.

**Fix.** Databricks' commits are read, and only a part that one lists as removed is refused. Iceberg's files must have its numbered names. A large window is held against the process's size before each step by which it grows.

**Test.** `tests/test_tables_from_other_writers.py::test_only_parts_that_databricks_has_replaced_are_refused`, the test after it, and `tests/test_tables_in_doubt.py::test_a_window_is_refused_only_if_its_text_would_pass_the_cap`

**Cost.** One request for each commit, whenever a table is listed.
