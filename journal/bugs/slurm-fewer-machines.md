# A13: A Slurm run did not resume on fewer machines

**How it showed.** It waited for ever, or called its latest epoch lost (`saving/slurm_fewer_machines.py`).

**Cause.** A mirror was read only by the machine of its name.

**Fix.** As [A11](change-of-launcher.md): every mirror is a source.

**Test.** `test_a_cancelled_run_resumes_from_the_mirrors_of_machines_that_it_no_longer_has`.
Seen to fail at c4cd5c8.

**Cost.** None. The mirrors of machines that are no longer used stay in the run's folder.

**Tried again.** Both holders were lost under a running job, and their copies rotted while their mirrors were good. Each time the run went on from the
mirrors (`tests/test_mirrors_and_kept.py`, with agents that are started by hand as Slurm starts them). Nothing broke.
