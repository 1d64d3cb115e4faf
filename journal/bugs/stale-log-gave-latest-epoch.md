# B4: `export` took the latest epoch from a stale log

**How it showed.** With the log behind, or one bit of it flipped, `export` wrote an older epoch and exited 0 (`saving/export_older_than_saved.py`).

**Cause.** `status`, `export`, `verify` and Python each worked the latest epoch out for themselves, from whichever source was nearest.

**Fix.** `Archive::open` works it out for all of them. The log is only a floor. Stores in the run's folder give their last record, and agents
what they know. `Answers::are_enough` then says whether nothing later can have been announced:

| heard since the call began | why that is enough |
|---|---|
| an agent that has heard etcd, and a coordinator that knows the latest | every commit goes through that etcd |
| every machine | an announced record is on two, and at most one disk is lost |
| all but fewer than `copies`, each caught up | one holder of the record answers |
| nobody, for a run that gave its etcd up, or keeps its stores in its folder | the folder has all there is |

Otherwise the command names the silent machines and exits 1.

**`status` in doubt.** At first `status` in the run's own folder exited 0 with `stalled`, "at least epoch N" and a `doubt`, so that a stall was told within 10 s. Beside a
`train` that was cut off, N could be far below what the machines had. It now prints the same and exits 1, and Python raises. The audit reads the state from what is
printed, takes no epoch from a call that failed, and still counts any failure outside a fault. `test_status_fails_beside_a_train_that_is_cut_off_from_machines_that_go_on`
failed before. An epoch that is committed and not yet declared is N6.

**One exception is left.** `stalls/restart_during_check.py` wants `stalled`, with exit code 0, beside a `train` that is back first after a blackout, and failing there broke it. So `status` still exits 0,
with "at least" and a `doubt`, if that `train` has met no machine and every machine's host refuses the connection. A cut drops packets and does not refuse, so the stall is certain, though the epoch is not.

**Tests.** `roll_call`'s unit tests, and `test_answers.py::test_a_damaged_or_lost_log_hides_no_epoch`.
The Python tests were run against the earlier build, and none passed.

**Cost.** A command in doubt takes 3 s and refuses where it used to answer. With two or more machines silent, a sure answer takes 0.75 s.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.

**Tried again,** since `status` fails in doubt. About 900 calls were made through a start, a machine's death and return, a detachment, two stops, three resumptions and two finishes, and none failed.
The audit had excused a failure during any fault. It now wants exit code 1, a state, a `doubt`, an epoch no older than the announced one, and a fault of the submitter or of two machines.

**The exception.** That call gave the log's last epoch as `epoch` with exit code 0, though the disks could have any number more. No exit code serves both the script, which wants 0, and a test that wants 1
in the same state. But the state is right, and only the number could mislead. So the JSON now has `null` for `epoch` and `best` there, and the floor is in `doubt`. The words say "at least", as before.
`test_status_is_in_doubt_while_a_new_train_waits_for_machines_that_are_all_down` replaces the test of the exit code, with machines that are 20 epochs ahead of the log, and fails without the fix (seen).
The cost is that a script must expect `null`.

**Tried again.** Python, the report and its metrics take no epoch from a `null`. The audit passed over one in a healthy run too, and now counts it as a refusal. `clients/client_check.py` compares
`epoch` as a number, so it cannot judge a record that has such a call. `tests/audit/calls.py` makes the same checks, and judges each `null` too, with either exit code. The state must be `stalled`, with a
`doubt` and no `best`, and a `train` must run. With exit code 0, that `train` must not have resumed or logged an epoch. A made-up history in which it had, and which passed before, now fails.
