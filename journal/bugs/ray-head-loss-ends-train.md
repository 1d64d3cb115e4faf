# The loss of Ray's head ended `train`, and no stall was logged

**Found by** the testing of Ray and Slurm.

**How it showed.** A minute after the head was killed, `train` exited with "Failed to connect to GCS". The log ended with an epoch.

**Cause.** Ray's client ends its own process after a minute without the head, and any exit of the Python launcher was fatal.

**Fix.** Once a run that trains has had an agent, the launcher is started again, and the command tells the stall as any other. A search that was under way counts Ray as out of reach.

**Test.** `tests/schedulers/test_ray_giving_back.py::test_train_outlives_its_client_of_ray_and_still_gives_the_machines_back`, which kills the client and so saves that minute.
