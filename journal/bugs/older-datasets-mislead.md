# An earlier version's datasets kept their leaks and low scores in silence

**Found by** a model, reading import's fixes.

**How it showed.** A stored dataset with `rev_` types still counted as directed, and one with a drawn split still had its held-out pairs' reverses as edges. Only the changelog said so.

**Cause.** Both [fixes](rev-types-count-as-directed.md) [are](drawn-split-leaks.md) in import.

**What was done.** `train`, `plan` and `reference` look at such a dataset's types and at up to 32 of its tiles, and warn with the way out. That is no cure. Leaving the edges out would change the bits of stored runs,
and a dataset does not say whether its split was drawn. Refusing it would strand those runs. Scoring it as undirected would take a pass over all edges whose outcome every node learns, which was not built.

**Cost.** Those commands read up to 32 more tiles of an earlier version's dataset.

**Test.** `tests/test_tables_from_other_writers.py::test_an_older_datasets_leaks_and_reverses_are_told_of`. The test after it, of the leak itself, is expected to fail.
