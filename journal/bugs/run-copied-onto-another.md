# A run that was copied onto a longer one gave that one's weights

**Found by** the testing of the promises' limits.

**How it showed.** A run of 8 epochs was copied over the copy of an earlier one of 20, with another rate. `export` gave the earlier run's epoch 20, and `train` went on from it.

**Cause.** The record beside a copy stands in for a lost line of the commit log, also beyond its end. A store that the new run does not have keeps its whole log too.

**Fix.** While the log has ended and no command trains, commands refuse a folder with a later committed epoch whose manifest names another job than that of the log's last epoch.

**Not chosen.** Holding manifests to the run's own `job_id` would refuse sound runs, as a later build may call the same job otherwise. For that reason a mixed folder still passes if its log has no ending, as when the run was copied while it trained.

**Cost.** `train` reads the log once more before it starts.

**Test.** `test_a_run_that_is_copied_onto_a_longer_one_is_refused` in `tests/test_identity.py`. Beside it, `test_a_killed_run_that_is_copied_onto_a_longer_one_is_refused` is expected to fail.

**Still open.** The testing of this fix found two more mixtures that pass: an old run that is as long and has `kept/`, and two runs of one job `--from` different runs. Holding each store's record of the log's last epoch to the log's own hash should catch the first. That was not tried.
In the first, the store that answers first decides: 240 exports gave the old run's weights about 7 times in 10, so the test exports until it sees them, up to 100 times.
Both, and a `train` that is really killed, are expected failures: `test_a_mixture_*` in `tests/test_identity.py`.
