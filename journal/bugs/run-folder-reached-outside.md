# A16: `report` and `predict` on a copied run overwrote files outside it

**How it showed.** `security/run_folder_reaches_outside.py`.

**Cause.** `report.html` and `lock` were written through links, and machines' names and folders were taken as they came.

**Fix.** The page is renamed into place. Locks, the report's token and TensorBoard's file are opened without following links. A command that
locks the folder first refuses a link anywhere in the parts that it writes, and a name that is a path. Only the folder's owner can lay a
link after that check.

**Test.** `test_foreign_runs.py::test_no_link_and_no_name_leads_out_of_the_folder`.
The Python tests were run against the earlier build, and none passed.

**Cost.** A run whose `machines/` or `kept/` was linked to another disk is now refused.

**Tried again.** Each of 23 names at the top of a run's folder was made a link, soft and where it is a file hard, before `report` and
`predict`. Nothing outside changed.
