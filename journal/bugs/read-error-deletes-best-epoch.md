# A4: A read error deleted the best epoch

**How it showed.** After errors of reading had passed, a new coordinator removed both intact copies of the best epoch
(`saving/read_error_deletes_best_epoch.py`). The same errors ended a run with "every copy is lost" (D17,
`stalls/passing_trouble_is_fatal.py`).

**Cause.** Any error of reading condemned a copy for good. A new coordinator has no records yet, took every epoch for uncommitted, and
removed the condemned copies of those. An error of listing made a store pass for empty.

**Fix.** Only a failed checksum or a missing file is a verdict. A copy that gives another error is *unreadable*: it is not counted, is
read again twice a second, and is waited for before any loss is declared. So is a store that could not be listed. The scrubber reads
bad copies again too. `coordinator/removal.rs` alone decides on removals, and never takes the last copy; see
[removals.md](../removals.md).

**Test.** In `simulation/tests/storage.rs`: `errors_of_reading_cost_no_copy_whenever_the_coordinator_changes`,
`the_last_copies_stay_even_if_they_are_bad` and `a_run_that_restarts_while_its_disks_give_errors_waits_for_them`. Each fails with its
half of the fix taken out (seen).

**Cost.** A bad copy with no good twin stays on the disk until it is past keeping. A disk that fails for good stalls the run with
advice, where it used to end it.

**Tried again.** No copy was lost. But `--gone` did nothing for a machine whose disk gives errors of reading, though a stall advises it,
because `train` struck every name that it heard off the list. It now does so only once the disk can be read.
`test_a_machine_whose_disk_cannot_be_read_can_be_named_as_gone` in `test_lost_epochs.py` hung before (seen for 70 s).
