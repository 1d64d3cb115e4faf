# A download ignored SIGTERM and Ctrl-C

**Found by** a model, testing import and buckets.

**How it showed.** Import went on for 41 s, until a whole part had come.

**Cause.** Signals are heeded where progress is reported, and the download reported none.

**Fix.** It reports after each piece.

**Test.** `tests/test_import_buckets.py::test_a_download_ends_on_a_signal`
