# A bucket's renewed keys were never read

**Found by** a model, reading the code while testing the launchers.

**How it showed.** A command whose keys in `~/.aws` were renewed went on signing with the old ones, and was refused.

**Cause.** The profile was read once, when the client was made.

**Fix.** Keys that come from a profile are read again when they are a second old. Keys in variables cannot change within a process, and a role's were renewed already.

**Test.** `tests/test_bucket_settings.py::test_keys_that_are_renewed_in_the_profile_are_used`
