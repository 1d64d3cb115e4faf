# N25: `export` waited for a copy that hung, though another was sound

**How it showed.** It was read in the code, as a sibling of [the pipe among saved epochs](pipe-among-saved-epochs.md). With one store in the run's folder hung for reads
of a shard, `export` waited for ever and said nothing. A check's fetch of the saved epoch did the same.

**Cause.** An agent gives its disk up when that hangs, but a store that the command reads itself had no limit.

**Fix.** A read of such a store that takes over 10 s sends the command on to the other copies. If none of them is good, it says which disk hangs, and waits for it as before.

**Test.** `test_an_export_passes_a_copy_that_hangs_by`, which fails without the fix (seen).

**Cost.** A thread for each piece that is read. `verify` must read every copy, so it still waits for such a disk.

**Tried again.** With one copy slow for over 10 s and the next hung for good, it waited for the second, where it used to succeed. Such copies now take turns, each twice as long as
the last. `test_an_export_goes_back_to_a_slow_copy_if_the_next_hangs_for_good` fails without that (seen). By reading: a try that is given up leaves nothing, and the limit is on a piece, not on a shard.
