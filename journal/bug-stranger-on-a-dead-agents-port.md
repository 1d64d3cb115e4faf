# A stranger on a dead agent's port made `status` fail

**How it showed.** `test_status_gives_no_epoch_while_a_new_train_waits_for_machines_that_are_all_down` failed once under load, as `status` exited with 1.

**Cause.** The run's folder was not kept, and two causes fit. `status` is sure of that stall only if every host refuses its call, so one other program on
one old port was enough. That was forced, and gave the same words. Or the log had a stall of the first `train`, which the test took for the second's, and asked too soon.

**Fix.** Machines whose hosts do not refuse may now be any that are too few to train, even with as many newcomers. To count a listener that hangs up as no agent
was ruled out: an agent of another version does the same, and may be training. The test now waits for a new stall.

**Test.** `test_taken_ports.py`, which fails without the fix (seen). With strangers on two ports of three, it wants exit code 1 as before.

**Cost.** The open case below now takes two replaced machines of three, where it took all three.

**Tried again,** by reading. Wherever this gives exit code 0 in spite of a doubt, the JSON's `epoch` is `null`, so no old epoch passes for the latest.

**Still open.** Newcomers may have replaced two dead machines of three while no `train` ran, and train on with the third, from which a new `train` is cut off. Its folder knows of no newcomer, so
`status` tells the stall with exit code 0. It sees just what it does in the test above, where that is right. By reading, the same held before the fix once all three had been replaced.
`test_unknown_newcomers.py` shows it, and is expected to fail: d and e take the slots and votes of a and b, and store new epochs while `status`, in another network namespace, tells the stall.
It failed so in 15 runs of 15. Before the fix (8c77284) it passes.
