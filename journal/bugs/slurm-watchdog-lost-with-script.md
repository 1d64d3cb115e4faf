# N30: A Slurm job with spares never ended if its first two hosts were lost together

**How it showed.** The job went on running in Slurm's eyes, with no script to log its epochs, change its plan or end it.

**Cause.** [N14's step](slurm-job-outlives-its-script.md) ran on one host, and Slurm chose the neighbour of the script's: the likeliest to share its rack or its power.

**Fix.** Up to three such steps run, each in its own third of the other hosts.

**Test.** `schedulers/test_slurm_batch_host.py::test_a_job_is_queued_again_without_it_and_its_neighbour`, with a real Slurm. It fails on 71335d2 (seen).

**Cost.** Two more steps, and their questions to Slurm.

**The rest.** A job of five or more hosts could still lose the script's and those three at once. Every other machine now runs the same script in its agent's step, the n-th every 10 n seconds.
A step of its own for each would have doubled the `srun`s, with their ports and pipes, on the script's host. The log's witnesses were the first three slots, which could be lost as well.
The later slots now look too, each more rarely than the one before. They only append under the log's lock, as the first three do, and no watchdog writes to the log.

**Its tests.** `schedulers/test_slurm_queue.py::test_the_last_of_six_hosts_logs_the_stall_and_has_the_job_queued_again`, with a real Slurm, which fails on 8c77284 (seen), and unit tests in `slurm.rs` and `witness.rs`.

**Its cost.** A shell on each host, and about five more questions to Slurm in 10 s for 128 hosts. The fewer and later the hosts that are left, the longer it takes: if only the last of 128 is, 21 minutes for the requeue
and 6 for the line in the log. `status` tells the stall at once.

**Tried again,** on six hosts, also with `--export=NONE`. No healthy, cancelled or finished job was queued again. But four of five reserves outlived a finished job, asleep for the rest of their pause, which is hours on a thousand hosts.
They now look for their agent each second, which costs a `sleep` a second on each host. `a_reserve_watchdog_ends_with_its_agent_and_not_with_its_pause` in `slurm.rs` is the test; the case was seen to fail with a real Slurm.
