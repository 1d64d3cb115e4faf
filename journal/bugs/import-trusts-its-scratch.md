# Import believed its own scratch files

**Found by** a model, testing import.

**How it showed.** After its disk had dropped out, an import resumed from empty files and replaced a good dataset by one with no edges. A bit that flipped in a task's result was sealed into the dataset.

**Cause.** One host's results were not synced, and were trusted until the host restarted. None had a checksum, and an empty record read as a step with no tasks.

**Fix.** Every record, and every 8 kB of a task's output, has a CRC-32 that also covers its name and place. A step must have as many receipts as tasks. A process's unnamed files and the dataset's small files have checksums in memory, and joined files are read back. A resumed import that finds damage begins anew by itself; any other fails. The host's boot id is no longer needed. The cost is one more copy and checksum of each scratch byte, and one more read of the dataset. The first version read records into a second buffer, which raised a shared import to a bucket from 25 to 35 MB, so they are now checked in place. A piece of a remote table has no checksum between its download and its parsing.

**Test.** `crates/graph/tests/resume.rs`, which damages each kind of file at every step.
