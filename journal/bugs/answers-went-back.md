# G2: `status` went back on a restart, and machines out of reach were called corrupt

**How it showed.** In recorded runs: a restarted `train` made `status` give the log's older epoch, an empty machine said `stopped` at epoch 0,
and `export`, `predict` and `verify` said `corrupt` of silent machines. `status` also said `training` through a stall while `train` was suspended.

**Cause.** Whoever held the folder's lock made the log the only source, and a missing answer counted as a missing copy.

**Fix.** The agents are always asked (see B4). Once the log has been quiet for 5 s, their heartbeats decide whether the run is stalled. Only a
command that trains counts as following the run, and an ending that an earlier command logged does not count while it does. Judging
the quiet by the file's own time was tried first, and failed: a write that a full disk refuses changes it.

**Tests.** In `test_answers.py`: `a_stall_is_told_while_train_is_suspended`, `a_run_that_went_on_alone` and `a_finished_run_is_read_from_its_folder`.
The Python tests were run against the earlier build, and none passed.

**Cost.** `status` opens a connection to each agent, and takes 3 s while a worker is silent and no stall is logged yet.

**Tried again.** `clients/client_audit.py` with the new seed 9137, through 10 faults on triplets, found no wrong answer in 2,621 calls.
