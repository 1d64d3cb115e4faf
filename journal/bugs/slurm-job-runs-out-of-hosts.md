# A Slurm job with spares stalled for good once it had lost too many hosts

**Found by** the audit under Slurm, with seed 95001.

**How it showed.** Three of four hosts rebooted in turn. The job kept the last, and the run waited for machines that could never come back, while Slurm had them idle.

**Cause.** `--no-kill` lets a job outlive its hosts, and Slurm gives a running job none back.

**Fix.** A command whose run has lacked a spare or etcd's quorum for 50 s (10 s and twice `replace_after_seconds`) has the job queued again, if Slurm has taken a host from it. It waits for its own search for a smaller plan first.

**Cost.** The job goes back into the queue, and gives up the hosts that it still had.

**Test.** `tests/schedulers/test_slurm_batch_host.py::test_a_job_that_has_lost_more_hosts_than_it_can_bear_is_queued_again`, which failed before.

**Not chosen.** Queueing the job again as soon as the spares are used up would trade a smaller plan for days in the queue.

**Also.** After its fifth lost batch host, Slurm held that audit's job (`JobHoldMaxRequeue`), and the stall promised that it would go on. It now says what to do. The limit is the site's, so Stratum does not submit anew by itself.

**Tried again.** By Slurm's source, only a requeue for a failed script or its host counts towards that limit (`batch_flag`, `MAX_BATCH_REQUEUE`), and it then sets the job's priority to 0, as an administrator's hold does.
A new job would start the count afresh, and so would let a job that crashes its hosts do that for ever. So the audit still releases such a job, and
`test_slurm_queue.py::test_a_run_goes_on_though_slurm_holds_its_job_for_too_many_requeues` is expected to fail.
