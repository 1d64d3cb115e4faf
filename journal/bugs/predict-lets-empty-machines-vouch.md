# Beside `predict`, machines with empty or old disks vouched for an old epoch

**Found by** the record of clients' requests, seed 100110.

**How it showed.** A run had finished at epoch 90. All machines came back with empty or old disks while `predict` started. For up to 5 s, `status --join` gave epoch 0 or 8 with no doubt, and `export` wrote epoch 8 as the latest.

**Cause.** Each assignment carries the last epoch that the log has announced, below which no machine answers. A command that does not write the log, such as `predict`, left that out.

**Fix.** Such a command reads the epoch from the folder's log (`crates/submit/src/pass.rs`). It passes on no later one than the machines or the folder have a record of.
It was not enough to pass on what the machines' assignment had, since that of a finished run is from before its first epoch.

The first fix passed the log's epoch on in any case. Its testing found that `predict --epoch` of an older epoch then hung if the later ones were lost, which no release did.

**Cost.** One more reading of the log for each pass on real machines.

**Tests.** `test_machines_that_lose_their_epochs_after_a_predict_vouch_for_no_earlier_one`, and for the hang `test_an_older_epoch_is_predicted_from_disks_that_lack_the_later_ones`.
