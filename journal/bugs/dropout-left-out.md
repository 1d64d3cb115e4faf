# Dropout was left out of a trace

**Found by** the testing of tracing.

**How it showed.** A subclass of `HGTConv` with dropout in its `message`, and a `GRU` with dropout, trained as without.

**Cause.** The rewrite of `HGTConv` did not ask whether a step was the user's, and torch's decomposition of recurrent layers discards its dropout. The check runs without dropout.

**Fix.** One test for replaced steps guards every rewritten layer, and both cases are refused. The check counts torch's draws against the trace's.

**Cost.** Both kinds of module are refused, where they trained without their dropout.

**Test.** `tests/oracle/test_closed_check.py`. `tests/oracle/test_kinds_arguments.py`.
