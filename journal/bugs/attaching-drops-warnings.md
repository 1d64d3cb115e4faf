# Attaching with a changed job dropped two warnings

**Found by** the testing of recorded histories.

**How it showed.** Machines had gone past a lowered `epochs`, or owed checks of an earlier `recompute_every`, and `train` said nothing.

**Cause.** It compared the job with its own log, before it had heard a machine.

**Fix.** The first is told when the run finishes, and the second once the machines are heard.

**Test.** `test_identity.py::test_attaching_with_a_changed_job_tells_what_the_machines_have_passed`.
