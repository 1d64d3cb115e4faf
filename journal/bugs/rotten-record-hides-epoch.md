# A18: One bad line made an intact epoch unreachable

**How it showed.** With one bit flipped in the same line of each commit log, `export` and `train` failed (`known/rotten_record.py`).

**Cause.** The commit logs were the only place of a record.

**Fix.** Once a machine has synced a record, it lays it beside its copy, under a checksum. Reading or mending a commit log takes lost
records from there. The manifest itself cannot hold the record, since it is written before the commit and must not change. It now names
the job. Copies from earlier builds get their records when an agent next starts on them.

**Test.** `test_a_record_that_has_rotted_in_every_log_costs_no_epoch` in `test_lost_epochs.py` fails on the unfixed build (seen).
`disk/lost_history.rs` shows that the log comes back byte for byte.

**Cost.** One small file for each copy, which is not synced and holds nothing up.
