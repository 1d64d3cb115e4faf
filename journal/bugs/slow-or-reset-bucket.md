# A slow link or one reset connection ended all use of a bucket

**Found by** a model, testing import.

**How it showed.** At a steady 6 Mbit/s neither an import to a bucket nor training from it could finish. One reset in a claim or in a listing ended a shared import, as it had ended workers of the large run.

**Cause.** The client allowed 30 s for a whole request, however steadily it moved. It repeated neither conditional writes nor answers that were cut.

**Fix.** All requests go through `transport::repeated`, and the client's own timeout and retries are off. Only time in which no byte moves counts. The last megabytes of an upload lie in buffers that the process cannot see, so an upload gets a second more for each 32 kB, up to 8 MB. Parts of a draft now grow, since 10,000 of 8 MiB ended at 83.9 GB.

**Cost.** An upload to a bucket that hangs is given up as much as four minutes later.

**Test.** The tests in `crates/supply/src/transport.rs`, on a simulated clock.

The same rule covers the claims on which two workers of the [large run](../large-run.md) ended: `tests/test_import_buckets.py::test_a_claim_that_a_busy_bucket_does_not_take_is_made_again`.
