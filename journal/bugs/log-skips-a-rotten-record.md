# K9: The log skipped an epoch whose record had rotted on every machine

**Found by** earlier testing; it was a known issue.

**How it showed.** A log that was written again from the machines lacked that epoch, though the job's backup had its record.

**Cause.** Only machines were asked for old records.

**Fix.** Where a machine's records have a gap, the backup is asked for 3 s. With no backup, no copy of the record is left, and its loss and scores cannot be had again without training from a kept epoch.

**Cost.** A gap in the records holds the log up for at most 3 s.

**Test.** `test_the_log_skips_no_epoch_whose_old_record_has_rotted_on_every_machine` in `tests/test_lost_epochs.py`, whose case with no backup is expected to fail.
