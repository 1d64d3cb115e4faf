# K5: `recompute_every` skipped checks in silence

**Shown by** reading. Checks that fell due while `train` was away were dropped but for the last. One that lost a machine was dropped with a warning on the terminal alone.

**Fix.** `submit/checks.rs` keeps what is due. A check that fails stays due, and is tried after one more epoch, then two, and so on up to `recompute_every`.
One pause makes all the checks whose starting epochs are still kept. Each check that fails or can no longer be made gives a warning and a `not_recomputed` event.

**Tests.** The unit tests of `checks.rs`, and in `test_passes.py` `test_a_check_that_cannot_be_made_is_told_of_and_made_later` and
`test_checks_that_are_added_to_a_running_job_are_made_and_caught_up_with`. Both fail without the fix.

**Cost.** A `train` that comes back may have many checks to make, if `keep_epochs` is large.

**What is left.** Checks are still off by default, and each vouches for one epoch. Only `train` makes them, since it needs the dataset to plan. Holding the
training at an unchecked epoch would let a lost submitter stop the run, so it trains on, and what is no longer kept by then is named and not checked.
