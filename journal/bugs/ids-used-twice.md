# D7 and D8: The id of a pass beat a later command's

**Shown by** `saving/predict_poisons_site_etcd.py` and `stalls/site_etcd_outlives_ids.py`, where a command hung every second time, and by
`saving/old_prediction_takes_run_over.py`, where an old machine ended the training.

**Cause.** An id was one above those of the folder's assignment and of the machines in reach. Passes were not written to the folder, but the site's etcd
and absent machines remembered them.

**Fix.** All ids come from one counter, `ids.json`. A command reserves 1,024 durably when it starts, and more in the background, so a full disk holds up no change
of plan. The counter never starts below the clock's seconds, which covers a file that is lost, a folder from a backup, and the folders of earlier builds.

**Tests.** `test_a_machine_that_last_served_a_prediction_does_not_take_the_run_over` and `test_the_sites_etcd_does_not_hold_a_prediction_against_the_next_command` in
`test_passes.py`, and a unit test in `ids.rs`. The first two fail without the fix; the second is then a toss of a coin in each of its three rounds.

**Cost.** Four syncs for each command.
