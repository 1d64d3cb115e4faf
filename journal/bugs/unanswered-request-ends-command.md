# N92: One request to a bucket that got no answer ended the command

**How it showed.** Once in about 230 runs of `test_shared_cache.py`, a `HEAD` never reached the server, and `predict` failed after 30 s. Why the request was lost, between
the client, the test's relay and the server, was not found.

**Cause.** The client awaits an answer for 30 s, and made requests again for only 20 s. So a request that failed was repeated, but never one that timed out.

**Fix.** It tries for 35 s, which leaves room for a second request.

**Test.** `test_a_request_that_gets_no_answer_is_made_again`, which fails without the fix.

**Cost.** A command whose bucket hangs for good fails after 60 s, not 30.

**Tried again.** Its test was repeated, and the client's limits were read. Nothing broke. A bucket that refuses connections is still given up after ten retries at most.

**Read again.** The test's relay can lose a request so: if the server resets its connection, the relay tells the client nothing. Whether that happened is not known.
