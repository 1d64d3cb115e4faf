# A run that had gone from four machines to two waited for ever for the other two

**Found by** the testing of Ray and Slurm.

**How it showed.** After a restart of Ray, `train` stalled with "waiting for m2 and m3", which had been collected and given back long before. No scheduler would ever start them.

**Cause.** The stores in `scratch`, and Slurm's mirrors, keep the roster of their day. The command learnt it from an agent, and named all of it as machines that may hold the latest epoch.

**Fix.** Under Ray and Slurm it learns from agents only of the machines that the job asks for. What others have is read from former hosts or from mirrors. The folder's own roster still counts,
as it names the machines of an earlier launcher that were never collected. That alone left the stall as it was, since an agent that leads adds its own roster too. Under Ray it now leaves such names out.

**Test.** `tests/schedulers/test_ray_former_hosts.py::test_machines_that_were_given_back_are_not_waited_for`, and `no_machine_joins_that_ray_is_not_asked_for` in `crates/agent/src/leader.rs`.

**Cost.** None.
