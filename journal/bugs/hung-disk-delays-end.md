# G5: With one hung disk, `train` ended 121 s after the run

**How it showed.** It was seen once. A named pipe in place of a manifest shows it every time.

**Cause.** The collection waited up to 120 s for every machine's list, needed or not.

**Fix.** It goes on with the answers that it has, and waits only while an epoch is missing. A piece of a checkpoint may take
30 s before another holder is tried.
The timeline, too, passes over a machine whose disk is known to hang. That part has no test.

**Test.** `test_a_hung_disk_whose_copies_are_not_needed_does_not_hold_the_end_up`.
Seen to fail at c4cd5c8.

**Cost.** None.

**Tried again.** Its test was run again on a loaded machine, and passed. No other fault was tried.
