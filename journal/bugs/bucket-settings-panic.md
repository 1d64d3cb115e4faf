# A slip in a bucket's settings was a panic

**Found by** a model, testing the guards.

**How it showed.** An endpoint without `http://`, a key with a carriage return or a space in a bucket's name ended `generate` with exit code 101. In `train` only the backup's thread died.

**Cause.** The client unwraps addresses and headers as it signs a request, and nothing checked them before.

**Fix.** `Bucket::open` refuses such an endpoint, region, key, token or name as bad input. It names the variable, and never shows its value.

**Test.** `tests/test_bucket_settings.py::test_a_slip_in_a_variable_is_refused_by_name`
