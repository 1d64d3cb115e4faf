# N102: Cancelling a Slurm job sometimes told a stall

**How it showed.** `test_a_cancelled_run_resumes_from_the_mirrors_of_machines_that_it_no_longer_has` failed once in a full run. The log had "node 0 on m0 was killed by signal 15" before `stopped`.

**Cause.** Slurm signals a job's processes one by one. A node went first, and its agent lived long enough to report that.

**Fix.** Within a Slurm step, nodes ignore `SIGTERM`. They die with their agent, as they always have.

**Test.** `test_a_node_that_slurm_signals_before_its_agent_is_no_fault`, which fails without the fix. The first test is unchanged.

**Cost.** To end one node by hand under Slurm now takes `kill -9`.
