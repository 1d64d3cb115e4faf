# After a blackout, `predict` refused a finished run as still training

**Found by** the testing of the last changes to the cluster.

**How it showed.** A run finished while detached, and all machines restarted. `predict`, typed as they came up, said that they were still training. Five seconds later it worked.

**Cause.** The command waited for the new coordinator's word only to learn of a failure, and took every other state for training.

**Fix.** It waits while the coordinator has yet to choose between training and finishing and nothing holds it up, and accepts either ending (`crates/submit/src/pass.rs`).
`status` still says `training`, with the last epoch saved, for about that second.

**Cost.** The refusal of a run that is between two starts comes a moment later.

**Test.** `test_predict_takes_a_run_that_has_finished_while_detached_as_its_machines_come_back`.
