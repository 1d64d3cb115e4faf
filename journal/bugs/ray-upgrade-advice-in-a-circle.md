# After an upgrade, a new `scratch` under Ray was refused with advice that led in a circle

**Found by** the testing of Ray and Slurm.

**How it showed.** `stratum train` ended with "agents of another version of Stratum; run `stratum train` first", every time.

**Cause.** Only a command that trains on those machines replaces their agents. One that is about to leave them got the advice that was meant for `predict`.

**Fix.** The advice says to run the job with the launcher and `scratch` that the machines have.

**Test.** `tests/schedulers/test_ray_notices.py::test_train_replaces_the_agents_of_another_version`.

**Cost.** None. Such a move still takes two commands.
