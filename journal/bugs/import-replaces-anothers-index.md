# Import took another program's folder for a dataset

**Found by** a model, testing import and buckets.

**How it showed.** A saved vector index, with `meta.json`, `index.bin`, `ids.txt` and `features.bin`, was replaced with no word.

**Cause.** A dataset was known by two names, so that a damaged one could be imported again.

**Fix.** Its manifest must have Stratum's checksum of the index, or else all four of a dataset's tables must be there.

**Cost.** A dataset that has lost both its manifest's checksum and a table must be removed by hand.

**Test.** `tests/test_import_destinations.py::test_another_programs_index_stays_and_a_damaged_dataset_is_replaced`
