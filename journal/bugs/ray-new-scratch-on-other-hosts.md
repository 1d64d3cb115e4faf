# Under Ray, a new `scratch` called the run lost if Ray reserved other hosts

**Found by** the testing of Ray and Slurm.

**How it showed.** Ray restarted under a detached run, whose hosts were then busy. A job with another `scratch` failed with "every copy of saved epoch 15 is lost", though they had epochs 125 to 129.
Naming the old `scratch` again did not help. If the log had no epoch that the folder lacked, the run went back in silence instead.

**Cause.** [The move](ray-ignores-a-new-scratch.md) collects from the machines that it finds. New hosts had no assignment, which was taken to mean that there was nothing to collect.
Nobody looked at the former hosts, and later commands look only in the new `scratch`.

**Fix.** Before a run leaves Ray's machines, they are given its epochs as before any start. That reads former hosts, and waits by name for those that are away, until `--gone`.
Machines with no assignment are put to rest under the folder's, and collected from like any others. The same holds for a move to another launcher.

**Test.** `tests/schedulers/test_ray_giving_back.py::test_so_does_one_that_ray_has_given_other_hosts`.

**Cost.** One search of the hosts for each such move. Epochs from former hosts pass through the new ones' old `scratch`.
