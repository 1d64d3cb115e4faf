# Importing again changed an earlier dataset's seal or names unasked

**Found by** a model, testing import's fixes.

**How it showed.** With `rev_` types, weights in only some relations, or a `node_id` of its own, the same source replaced its dataset by one with another seal, so a job that had pinned it was refused. The advised `--quotes escaped` replaced one whose ids no option gives again.

**Cause.** Each changed rule had to announce itself, and these did not.

**Fix.** Just before the swap, import compares the two lists of names. An earlier revision's dataset with the same graph and names, and another seal, needs `--replace`, and the work is kept for that. Announcing the three rules would also have refused to replace unrelated datasets. Escaped quotes change the names, so they announce themselves.

**Cost.** Importing such a source over its earlier dataset needs `--replace`, and is refused only after the work is done.

**Test.** `tests/test_tables_from_other_writers.py::test_importing_partial_weights_over_an_older_dataset_needs_replace` and `tests/test_import_destinations.py::test_pairs_that_are_now_drawn_otherwise_replace_no_earlier_builds_dataset`
