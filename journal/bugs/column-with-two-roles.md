# One column got two roles

**Found by** a model, testing tables.

**How it showed.** With no header and `--source-column 1`, column 1 also stayed the target, so every edge was a loop.

**Cause.** Nothing compared the roles' columns.

**Fix.** A column that is an end and anything else is refused, and so is one that is two of a vertex's id, kind, split and label.

**Cost.** A new refusal, which the other role's option settles.

**Test.** `tests/test_tables_in_doubt.py::test_no_column_has_two_roles`
