# Importing again after an upgrade destroyed a run's dataset

**Found by** a model, running a study as a user would.

**How it showed.** The same `import` replaced a dataset of format 1 by one in another order. Its run could then not resume, and no build at hand could make the old one again.

**Cause.** Import replaced any dataset.

**Fix.** A dataset of another format is replaced only with `--replace`. `names.json` now has the `revision` of import's rules, outside the fingerprint. Where a changed rule takes effect (drawn pairs, long ids with a point, quoted names in lists), a dataset of an earlier revision is protected in the same way.

**Cost.** A script that imports over such a dataset needs `--replace`, and `names.json` has one more field.

**Test.** `tests/test_import_destinations.py::test_a_dataset_that_this_build_cannot_make_again_stays` and the test after it.
