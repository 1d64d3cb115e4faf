# `from_tables` gave one relation another's rows

**Found by** a model, testing import and buckets.

**How it showed.** With a mapping that loads its frames on demand, about half of the imports had wrong edges.

**Cause.** Saved frames were known by their `id`, which a later frame got once the first was freed.

**Fix.** Each frame is kept until the import ends.

**Test.** `tests/test_tables_from_other_writers.py::test_frames_that_are_loaded_on_demand_keep_their_own_rows`

**Cost.** All such frames are in memory at once.
