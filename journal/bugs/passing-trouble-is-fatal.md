# D17: Trouble of a few seconds ended a run or a machine for good

**How it showed.** A dataset that was away for 5 s ended the run, a name that did not resolve ended the supervisor, and a huge
`replace_after_seconds` made every agent panic (`stalls/passing_trouble_is_fatal.py`).

**Cause.** Five strikes took 2 s, a name that did not resolve was always bad input, and the patience was added to an `Instant`.

**Fix.** A dataset that cannot be opened is waited for, with the cause `dataset`. Other failures are tried again after pauses that
double. An agent that has served the run keeps trying its names, and so does a supervisor that cannot start one. The patience is
at most a century.

**Tests.** Three tests in `tests/test_standstills.py`, each seen to fail without the fix.

**Cost.** A hopeless failure ends its run after about 20 s. A local run whose dataset was removed stalls, and says why, until it
is back.
