# Import's workers got too little from Slurm, and nothing from Ray's autoscaler

**Found by** reading, in the testing of launchers.

**How it showed.** With `DefMemPerNode=100`, a worker had 100 MB of a machine of 8 GB. A Ray cluster with no workers started none.

**Cause.** `--exclusive` gives all cores but not all memory. On Ray, tasks were made only for the machines that were there at the start.

**Fix.** `srun` gets `--mem=0`, unless `SLURM_MEM_PER_NODE` or `SLURM_MEM_PER_CPU` is set. On Ray, an empty task as large as a machine waits for each one that is lacking, and a machine gets a worker when it joins.

**Cost.** Workers ask Slurm for all of a machine's memory, and Ray's autoscaler starts machines that it did not.

**Test.** `test_import_workers.py::test_a_worker_gets_all_of_a_slurm_machines_memory` and `test_ray_autoscaler.py::test_a_cluster_with_no_workers_grows_for_an_import`, in `tests/schedulers`.

**Not chosen.** A placement group starts nothing until all of its machines are there.
