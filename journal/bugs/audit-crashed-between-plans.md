# G6: The audit crashed between two plans, and failed sound runs

**How it showed.** `lose_most_machines` ended an audit with a traceback. Sound runs were failed when a change of plan met a fault, and the check of growth
failed in runs with clients. [The fifth check](../promise-checks.md) brought the second back, and found two more false alarms.

| what failed a sound run | why | now | test in `test_audit_calls.py` |
|---|---|---|---|
| a fault between two plans | `_most` drew survivors from no workers | it waits up to 10 s for the new nodes | `a_fault_that_meets_a_change_of_plan` |
| a run that grew back during a freeze | any reason without a pace was laid to the pause | not if it says that another machine is back | `test_audit.py::only_a_change_of_plan_by_choice` |
| a record that reached the disks 5 s into a cut | the coordinator had put it in etcd just before it was cut off, and its successor handed it on | a record passes if its copies were made before the fault, unless the log or any client is given it before a node is replaced, which nothing checked | `a_commit_that_was_under_way`, `a_new_coordinator_may_hand_on`, `a_record_that_was_handed_on` |
| a freeze on a host whose load had doubled the epochs | the next epoch was held to the run's median | or to the epoch just before, if no fault or restart touched that | `a_pause_is_measured_by_the_pace` |

Each of the last three failed a kept record before the change, and each test also has false histories that must still fail.

**Growth.** A soak of 37 minutes with clients, 123 faults and 7,020 calls passed the unchanged check: the largest agent had 29 MB early and late, and the
largest member of etcd 60 MB. So the step that was seen did not come back, and `make audit` now gives a soak its clients.

**Tried again.** The third row first went by the clock, and the fourth forgave a restart. [The sixth check](../promise-checks.md) has the verdicts.

**What remains.** A fault that strikes in the instant of a change of plan is known by the old plan's nodes. No record has shown a false alarm from that.

**Cost.** None.
