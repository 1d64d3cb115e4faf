# N30: A Slurm job with spares never ended if its first two hosts were lost together

**How it showed.** The job went on running in Slurm's eyes, with no script to log its epochs, change its plan or end it.

**Cause.** [N14's step](bug-slurm-job-outlives-its-script.md) ran on one host, and Slurm chose the neighbour of the script's: the likeliest to share its rack or its power.

**Fix.** Up to three such steps run, each in its own third of the other hosts.

**Test.** `schedulers/test_slurm_batch_host.py::test_a_job_is_queued_again_without_it_and_its_neighbour`, with a real Slurm. It fails on 71335d2 (seen).

**Cost.** Two more steps, and their questions to Slurm. A job of five or more hosts can still lose the script's and those three at once. It then needs `scontrol requeue`.
`slurm.rs` has a test of that, which is expected to fail.
