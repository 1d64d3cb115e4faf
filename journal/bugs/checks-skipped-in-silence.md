# K5: `recompute_every` skipped checks in silence

**Shown by** reading. Checks that fell due while `train` was away were dropped but for the last. One that lost a machine was dropped with a warning on the terminal alone.

**Fix.** `submit/checks.rs` keeps what is due. A check that fails stays due, and is tried after one more epoch, then two, and so on up to `recompute_every`.
One pause makes all the checks whose starting epochs are still kept. Each check that fails or can no longer be made gives a warning and a `not_recomputed` event.

**Tests.** The unit tests of `checks.rs`, and in `test_passes.py` `test_a_check_that_cannot_be_made_is_told_of_and_made_later` and
`test_checks_that_are_added_to_a_running_job_are_made_and_caught_up_with`. Both fail without the fix.

**Cost.** A `train` that comes back may have many checks to make, if `keep_epochs` is large.

**The rest.** A check whose starting epoch had gone past `keep_epochs` was only told of, so with the default of 3 almost none survived an absence of `train`. Holding the training
would let a lost submitter stop the run. Instead each record says which checks are not made yet (`Unchecked`), and the two epochs that each needs count as kept, for removal, collection and
`verify` alike. `train` tells the agents how far it has checked. `status` says of a finished run that checks are missing.
`test_checks_that_fall_due_without_train_are_all_made_when_it_is_back` fails without the fix (seen), and `what_a_check_needs_is_kept_until_it_is_made_and_no_longer` covers `save_every`.

**Its cost.** Two checkpoints on disk for each waiting check, which no plan counts, and a pause for all those checks when `train` is back.

**Tried again.** A detached run on disks of 150 MB filled them over and over, as nothing was given up before a write had failed. Nodes and etcd died of that, and the `train` that came
back had no room for its first check, and so lost them all. It also collected every epoch that it had just checked into the run's folder, whose plan counts none of them. Now an agent
gives the waiting checks up once its disk has less free than the plan's largest slot needs, and collection and `verify` leave out what the log shows to be checked.
`test_unmade_checks.py` fails without that (seen). The cost is that disks which are more than half taken by the plan keep nothing for an absent `train`.

**Where it ends.** Once a disk runs short the waiting checks are given up, since training comes first, and each is then told of. So are those whose copies are all lost. Checks are
off by default, and each vouches for one epoch. While only `train` can check, a bounded disk and every check exclude each other:
`checks_that_wait_keep_no_more_than_a_plan_counts` is expected to fail.

**Tried again,** by reading only. A spare that holds copies does not watch its free space, so it gives the checks up only when a write fails. After `--redo-lost-epochs`, nothing is kept for the checks of
epochs that had been checked once. Either way a check that cannot be made is told of, so neither was changed.
