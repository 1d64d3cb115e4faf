# A11: A run that changed launcher was told that its epochs were lost

**How it showed.** `saving/change_of_launcher.py`.

**Cause.** Real machines inherited only `RUN/kept/`, and emulated ones nothing.

**Fix.** Inheriting no longer happens at an agent's start. The submitter compares all stores in the run's folder with the
heartbeats, and has machines fetch what none has (`submit/restore.rs`). If the earlier launcher's machines still answer, they
are stopped and collected from first. If they do not, and may know of later epochs, the change is refused until they are back
or named as gone.

**Test.** `test_a_run_moves_from_emulated_machines_to_real_ones_and_back`, and the three tests after it.
Seen to fail at c4cd5c8.

**Cost.** The submitter's message to agents has a new field, and the query `Kept` is gone.

**Tried again.** All twelve changes, and folders that c4cd5c8 wrote under Ray, Slurm and by hand. Those folders all resumed. Three things broke, and each has a
test in `tests/schedulers/test_changing_launchers.py` that was seen to fail before its fix.

- From Ray to agents that had served the run earlier, it waited for ever for Ray's `m0` and `m1`, in case they trained beyond a cut. Only
  machines that were started by hand, and still are, can do that.
- A crash just after the roster's removal left Ray's reservation for good. `dismissed.json` now stays until Ray has released it.
- With its roster lost, a run left Ray without being collected, and was told that its epochs were lost.
