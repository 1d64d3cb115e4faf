# `--from` and a restore accepted a dataset with other ids

**Found by** the testing of the operator's tools.

**How it showed.** On a dataset with the same numbers and shifted ids, the new run gave every row under another vertex's id.

**Cause.** Neither compared the names that the old run had recorded.

**Fix.** Both use the comparison that resuming does, before they write anything.

**Cost.** Both are refused on a dataset with other names, even if the renaming was meant.

**Test.** `test_identity.py::test_a_dataset_with_other_ids_is_refused`.
