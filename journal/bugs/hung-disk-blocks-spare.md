# D13: A disk that hung for reads blocked the spare, the shrinking and the start

**How it showed.** `stalls/hung_holder_blocks_spare.py` and `stalls/probe_of_hung_disk.py` waited for ever.

**Cause.** The machine was still named as a source, and answered that it was working for as long as its disk hung.

**Fix.** A holder whose disk is late is a source only if there is no other. An agent fails a query for a piece of a checkpoint, or for
its measurements, once its disk has been silent for 5 s or the answer has taken 40 s.

**Test.** `a_spare_does_not_fetch_from_a_disk_that_hangs` in `simulation/tests/storage.rs`. It fails with the fix taken out (seen). The
agent's refusal is shown only by the scripts, which stop a block device.

**Cost.** A thread for each such query. A disk that needs over 40 s for 4 MB serves no copies.

**Tried again.** In simulation, with a disk that hangs for good, few hosts, and a second fault. Nothing broke.
