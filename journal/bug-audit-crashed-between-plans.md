# G6: The audit crashed between two plans, and failed sound runs (partly open)

**How it showed.** `lose_most_machines` ended an audit with a traceback. Sound runs were failed when a change of plan met a fault, and the check of growth
failed in runs with clients.

**Cause.** Between two plans no node runs, and `_most` drew survivors from no workers.

**Fix.** It waits up to 10 s for the new plan's nodes, and so still deals its fault.

**Test.** `test_audit_calls.py::test_a_fault_that_meets_a_change_of_plan_waits_for_the_new_nodes`. It fails without the fix (seen).

**What remains.** No check was loosened for the false alarms.

- No record of the one at a change of plan was kept, and [the third check](promise-checks.md) did not bring it back.
- Growth is still judged in every run of 15 minutes or more, and clients' queries may still fail it. Nobody has shown that this is no leak.
  `make audit` leaves the clients out of a soak.

**Cost.** None.
