# A second `train` of the same job did not stop the first

**Found by** the testing that records clients' requests.

**How it showed.** From another folder, with copies of the credentials and the roster, a second `train` followed the run. So did the
first, without end, and both kept the backup.

**Cause.** A command learnt of a newer one only by its assignment. One that finds the machines at its own job issues none.

**Fix.** Each `train` tells the agents when it started, and they report the latest that they hear. An older one stops. Issuing an
assignment would have cost the epoch under way. The hosts' clocks decide which is newer, so a wrong clock may stop the other one, but never both.

**Test.** `test_a_newer_train_of_the_same_job_stops_the_one_in_another_folder`, in `tests/test_commands_beside_training.py`.
