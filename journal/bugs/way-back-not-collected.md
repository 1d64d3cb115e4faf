# The epoch before a wrong one was not collected

**How it showed.** By reading, and then in a test. `train` comes back to a detached run, and a waiting check finds an epoch wrong that is older than `keep_epochs`.
The message offers `--salvage` from the epoch before. But that one was left on the machines as they were given back, so under Ray it was lost.

**Cause.** Collection and `verify` had [just learnt](checks-skipped-in-silence.md) to leave out what the log's last check had needed, whatever its verdict.

**Fix.** A check that differs frees nothing from its base on (`LogState::cleared`). It costs nothing that was not kept before.

**Test.** `test_the_epoch_before_a_wrong_one_is_collected_however_late_the_check`, seen to fail without the fix. It writes the verdict into the log, and does not provoke it.
