# A test's reference ran out of time in the whole suite

**Found by** a run of the whole suite, in `test_agents_that_have_outgrown_their_plan_train_on_with_no_train`.

**How it showed.** The run had ended well, and `stratum reference`, which it is held to, took 25 s an epoch and passed the 300 s that a command gets. It needs about 5 s of processor time an epoch.

**Cause.** Linux shares busy cores out by session. Each command that a test starts in the background has its own, and the reference shared one with all of pytest's workers and what they run.
On two cores with six busy loops in its session and two outside, one epoch took 69.1 and 21.9 s. In a session of its own, in turns with those, it took 10.0 and 2.7 s.
The failed run's load was not recorded, so this shows that the cause is enough, and not that it was the only one.

**Fix.** The reference gets a session of its own (`tests/harness.py`). The test's workload and its limit are unchanged.

**Cost.** None to the product.
