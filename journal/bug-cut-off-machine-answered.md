# B6: A machine that was cut off gave its last epoch as the latest

**How it showed.** `clients/cut_off_machine_answers_old_epoch.py`. It also denied later epochs, and a cut-off submitter said `stopped`.

**Cause.** Any agent that had ever heard a coordinator was believed, and with no agent in reach the log was.

**Fix.** The rule of B4. "Not saved" is said only by a reader that knows the latest epoch.

**Tests.** `roll_call`'s unit tests, and `test_answers.py::test_a_run_that_went_on_alone`.
The Python tests were run against the earlier build, and none passed.

**Cost.** With `train` gone and every agent down, `status` exits 1 where it said `stopped`. The survivor of a pair, asked by `--join`, answers
only until it may have been replaced.
