# Import overwrote or removed the user's own files

**Found by** a model, testing the guards, and another in a study.

**How it showed.** Objects such as `ids.txt` under a prefix were overwritten. The user's `ids.txt` in the folder of a dataset made from arrays was removed.

**Cause.** A prefix counted as vacant without `meta.json`, or if reading that was denied. A folder's files were judged by a fixed list of names.

**Fix.** A prefix with any object that has a dataset file's name is refused, unless an import has reserved it, and so is one that can be written but not read. A folder's files are judged by its own `meta.json` and `names.json`.

**Cost.** A prefix with the remains of an earlier version's broken upload is refused until they are deleted, and import needs the right to read its prefix.

**Test.** `tests/test_import_buckets.py::test_the_users_objects_are_not_overwritten` and `tests/test_import_destinations.py::test_a_users_file_with_a_name_that_datasets_use_stays`
