# Under Slurm, the count of stalled seconds could fall

**Found by** reading, after [the same fault of other launchers](false-time-left.md).

**How it showed.** A requeued job was cancelled with no `stratum train` attached, and `stalled_seconds_total` lost all the time that the job had waited.

**Cause.** An open stall counted up to the present under Slurm, and only up to its last note once the run had stopped.

**Fix.** It counts up to the last note under every launcher. The login machine's `train` adds notes while the job waits.

**Test.** `tests/schedulers/test_slurm_queue.py::test_stalled_seconds_grow_while_a_job_waits_and_do_not_fall_when_it_ends_unseen`.

**Cost.** While no command is alive the count stands, and it catches up when the log gets the stall's end.
