# A stranger on a dead agent's port made `status` fail (the fix was undone)

**How it showed.** `test_status_is_in_doubt_while_a_new_train_waits_for_machines_that_are_all_down` failed once under load, as `status` exited with 1.

**Cause.** The run's folder was not kept, and two causes fit. `status` is sure of that stall only if every host refuses its call, so one other program on
one old port was enough. That was forced, and gave the same words. Or the log had a stall of the first `train`, which the test took for the second's, and asked too soon.

**A fix that failed.** `status` was made sure of the stall also if the machines that do not refuse are too few to train, even with as many newcomers. But newcomers can replace
two dead machines of three, one after the other, and train on with the third. Cut off from that one, `status` then told a stall with exit code 0. That is worse than an honest doubt, so it was undone.
To count a listener that hangs up as no agent was ruled out too: an agent of another version does the same, and may be training.

**So the test was wrong.** A stranger and such a machine look alike, and exit code 1 is the right answer to both. The test now waits for a new stall, and keeps other tests off
the dead agents' addresses. It then listens at one itself, and demands the doubt. `test_unknown_newcomers.py[ab]` shows the failed fix's wrong answer, if that is put back.

**Cost.** None.

**Still open.** If newcomers replaced every machine while no `train` ran, all the hosts that the run's folder knows refuse calls, just as when the run is dead. A new `train` that reaches no newcomer
logs a stall, and `status` tells it with exit code 0. Its `epoch` is `null`, so no old epoch passes for the latest. The case `abc` of that test shows it, and is expected to fail.

**Settled.** The exception for hosts that all refuse is gone. `status` prints the stall and exits with 1, which is true in both cases, and `abc` passes.
