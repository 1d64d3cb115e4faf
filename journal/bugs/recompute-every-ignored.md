# B13: `recompute_every` was ignored when added to a running job

**Shown by** `saving/recompute_every_ignored.py`.

**Cause.** A command that found its job running took the whole job from the machines, and so lost the one key that only it acts on.

**Fix.** It follows the machines' assignment with its own job, and writes that to the folder.

**Test.** `test_passes.py::test_checks_that_are_added_to_a_running_job_are_made_and_caught_up_with`, which fails without the fix.

**Cost.** None. No node starts again.

**Tried again.** Its script or test was run with all other fixes merged, and nothing more. It passed.
