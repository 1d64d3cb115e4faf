# A Slurm job that came back to its earlier hosts never started

**Found by** the testing of Ray and Slurm.

**How it showed.** The run took 160 MB of each host's 270. It was requeued onto other hosts, trained 24 epochs, and was requeued back. No agent started, and the old epochs were in `RUN/machines/` again.

**Cause.** Opening a store gave it and its mirror every epoch that either had, before a coordinator could prune any.

**Fix.** A store that is behind a whole mirror first drops the epochs that the mirror lacks and that its latest record no longer keeps.

**Test.** `a_host_that_comes_back_brings_no_epoch_that_is_past_keeping` in `crates/cluster/src/disk/mirror.rs`.

**Also.** Nothing named the full disk, as a step's stderr is read only when the step ends, and a supervisor outlives its agents. The launcher now passes its notes of failed agents on
(`tests/schedulers/test_slurm_sites.py::test_an_agent_that_cannot_start_says_why`).
