# A mirrored copy that could not be read was absent on a new host

**How it showed.** By reading, and then in a unit test. The machine said that it had no copy of the epoch, so a passing error counted toward the epoch's loss.

**Cause.** Opening a mirrored store passed over an epoch with no good side, whatever the error, and an agent reports only its host's own folder.

**Fix.** If the mirror's copy gives an error of reading, and the host's is absent or damaged, the host's becomes a link to the mirror's. The agent reports it as
unreadable and keeps trying, as with any other. Refusing to start would have kept a machine out for one bad file that its peers can restore.

**Test.** `a_mirrored_copy_that_cannot_be_read_is_not_absent_on_a_new_host` in `cluster/src/disk/mirror.rs` failed before (seen). It was not tried under Slurm.

**Cost.** Until it is replaced or removed, such a copy lies only in the mirror, and is read from there.
