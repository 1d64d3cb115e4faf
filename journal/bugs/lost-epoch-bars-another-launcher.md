# A run that had lost its latest epoch could not move to another launcher

**Found by** the record of clients' requests.

**How it showed.** While its agents answered, `train --redo-lost-epochs` with another launcher failed each time, and named no way out.

**Cause.** Machines are let go only once the latest epoch is collected, and the flag did not reach that rule.

**Fix.** With the flag, a move goes on if every machine that could have the epoch has answered without it. Without the flag, the error names it.

**Test.** `test_a_run_that_has_lost_its_epochs_redoes_them_under_another_launcher` in `tests/test_lost_epochs.py`.
