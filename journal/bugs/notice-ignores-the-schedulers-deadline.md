# A notice ignored the scheduler's deadline

**Found by** the testing of launchers.

**How it showed.** Ray drained two hosts with 150 s to go on a slow network. The agents left after 25 s, and the latest epoch was lost. Slurm's grace time was not read either.

**Cause.** The actor dropped Ray's deadline, so every notice counted as 30 s. The agent and its supervisor each kept a deadline of their own, and a restarted agent began its anew.

**Fix.** The supervisor alone has the deadline (`agent/src/notice.rs`), and tells each agent what is left. Ray's actor gives it the seconds on stdin. Under Slurm it asks for the job's `EndTime`, which `slurm.conf(5)` says a pre-emption sets. `TimeLeft` would be wrong, as `squeue(1)` computes it from the time limit.

**Test.** `test_ray_notices.py` and `test_slurm_sites.py::test_a_notice_lasts_for_the_grace_time`, in `tests/schedulers`.

**Cost.** Under Slurm, each machine asks `squeue` once at a notice.
