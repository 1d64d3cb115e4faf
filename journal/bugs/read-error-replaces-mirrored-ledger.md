# An error of reading let a stale ledger replace a mirror's

**How it showed.** By reading, and then in a unit test. Under Slurm, an agent started on a host with an old store while its mirror's
ledger could not be read, and the old ledger was written over it. The labels beside the copies hide this if they can be read.

**Cause.** The two sides were compared by the records that had been read, so one that gave an error passed for the shorter.

**Fix.** If the mirror's ledger or list of epochs cannot be read, neither side is changed, and the agent ends with that reason; its
supervisor starts it again. A host's own unreadable ledger is still replaced, but only from a mirror whose ledger is whole and not empty.

**Test.** `a_stale_ledger_replaces_no_mirrored_one_that_cannot_be_read` in `cluster/src/disk/mirror.rs` failed before (seen). It was not
tried under Slurm.

**Cost.** A mirrored ledger that stays unreadable keeps its machine out until the file is removed, where it used to be overwritten.

A single copy that cannot be read was [mended later](unreadable-mirrored-copy-absent.md).
