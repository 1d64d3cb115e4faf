# B3: `verify` passed a run whose every copy was corrupt

**How it showed.** With the log lost or the agents restarted it read only epoch 0, and with all machines gone one copy was enough
(`saving/verify_passes_bad_run.py`, `clients/verify_passes_corrupt_run_after_blackout.py`).

**Cause.** It judged epochs up to the last that anyone remembered declaring, and took silent machines for ones that were given back.

**Fix.** It takes the latest epoch from the one reader (see B4), and fails if that is in doubt. It must read that epoch or a later one, and
tries again if the run removed it first. Copies in `kept/` count only once the run was seen to end and its machines were given back, to Ray or by `--exit-when-done`. What cannot be read
is reported as `unchecked`, with exit code 1, and is not called corrupt.

**Tests.** In `test_answers.py`: `a_damaged_or_lost_log`, `after_a_blackout` and `a_finished_run_is_read_from_its_folder`.
The Python tests were run against the earlier build, and none passed.

**Cost.** `verify` now fails on a finished run whose agents were stopped by hand, as it cannot see two machines' copies.

**Tried again.** Failing once hand-started agents are gone is right. From the folder, machines that were stopped cannot be told from ones
that were destroyed, and `saving/verify_passes_bad_run.py` holds that the second must fail. `status` and `export` still read such a run from its folder alone.
It now says that the folder has two good copies on one disk, and how to have the others checked, since "0 of the 2 good copies" alone read like a loss.
