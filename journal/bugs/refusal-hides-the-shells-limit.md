# A refusal did not say that `ulimit` had set the nodes' cap

**Found by** the project's own test of limits on memory, which failed now and then once the planner itself needed less.

**How it showed.** Under `ulimit -d`, a local job "does not fit 16 nodes of 36.7 MB". The refusal advised more nodes, or a `memory` that the same limit would refuse.

**Cause.** The shell's limit lowers the cap of emulated nodes, but the search for advice restates the job without it.

**Fix.** If that limit is the cap and the closest plan passes it, the refusal names it and gives no other advice.

**Test.** `test_a_refusal_names_the_limit_that_is_the_nodes_cap` in `tests/test_users_shell.py`. The test that found it is unchanged.
