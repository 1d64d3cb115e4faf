# An agent of the last release trained a new run with its old bits

**Found by** the testing of backups and upgrades.

**How it showed.** With one agent missed in an upgrade, a run ended 3e-2 off the reference in silence. With several partitions it failed on the size of a frame.

**Cause.** Frames and bits had changed, and the protocol's name had not.

**Fix.** It is `stratum/5`, so the two fail the handshake. `train` warns once that it has refused such a caller.

**Cost.** New commands cannot read from agents of the last release either, until those are restarted with the new build.

**Test.** `the_last_release_is_not_spoken_to` in `wire/src/tls.rs`
