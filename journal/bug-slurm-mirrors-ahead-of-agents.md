# N16: Under Slurm, the run's folder gave a later epoch than the agents did afterwards

**How it showed.** In [the sixth check](promise-checks.md) (`threads`, seed 92210), the batch script's host lost power. `status` and `export` on the run's folder gave epoch 15.
For 12 s more, 11 calls with `--join` gave 14, with no doubt. Epoch 15 had the reference's bits, and was announced in the end.

**Likely cause.** Epoch 15 was committed, and the loss stopped the roll call that declares it saved. The agents therefore said 14. With its lock free, the folder is read
as that of a run at rest, for which the mirrors' records decide. This was read from the record, and not shown by a trial.

**Open.** It was found too late to try a fix. While the log has no ending, the archive should ask the announced agents, as `status` does for the state, and go by them if any answers.

**Test.** `test_slurm_batch_host.py::test_the_agents_then_give_no_older_epoch_than_the_mirrors` is expected to fail, but not strictly: the blow must fall in a window of milliseconds,
which the test does not aim at. It has not been seen to fail.
