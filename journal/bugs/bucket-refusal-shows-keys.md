# A bucket's refusal put the key's id and token into the report

**Found by** a model, testing the guards.

**How it showed.** S3 servers repeat the request in a refusal. A backup's error kept that text, and it reached `backup.json` and `report.html`.

**Cause.** The client puts the server's whole answer into its error.

**Fix.** The transport keeps only a refusal's status and its `Code`, so no caller ever has the rest.

**Cost.** Errors lose the server's own explanation.

**Test.** `tests/test_bucket_settings.py::test_a_refusal_that_repeats_the_request_shows_no_key`
