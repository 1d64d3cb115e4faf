# B6: A machine that was cut off gave its last epoch as the latest

**How it showed.** `clients/cut_off_machine_answers_old_epoch.py`. It also denied later epochs, and a cut-off submitter said `stopped`.

**Cause.** Any agent that had ever heard a coordinator was believed, and with no agent in reach the log was.

**Fix.** The rule of B4. "Not saved" is said only by a reader that knows the latest epoch.

**Tests.** `roll_call`'s unit tests, and `test_answers.py::test_a_run_that_went_on_alone`.
The Python tests were run against the earlier build, and none passed.

**Cost.** With `train` gone and every agent down, `status` exits 1 where it said `stopped`. The survivor of a pair, asked by `--join`, answers
only until it may have been replaced.

**Tried again.** If the coordinator's host was cut off just after it had declared an epoch, the others gave the one before. When that host does not
answer, a reader now takes the last committed epoch, from which the run goes on in any case (`last_word` in `roll_call.rs`, with a unit test; the moment was not staged with processes).
Left open, and [mended since](stale-log-gave-latest-epoch.md): beside a `train` that is cut off, `status` exits 0 with a floor and a `doubt`. From there a cut cannot be told from a blackout, and the audit holds `status` to
exit 0 and to say `stalled` while `train` follows (promise 4). Its test in `test_answers.py` now passes.
