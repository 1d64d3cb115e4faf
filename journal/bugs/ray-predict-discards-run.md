# A1: Under Ray, a prediction threw a finished run away

**How it showed.** `predict` or `verify --recompute` on a run that had finished unattended gave its machines back, and kept
no epoch (`saving/ray_predict_discards_run.py`).

**Cause.** Passes had a way of their own to dismiss agents, which did not collect.

**Fix.** Every command ends through `give_back_machines` ([giving-back.md](../giving-back.md)). A pass whose collection fails
still writes its result, and says that the machines are kept.

**Test.** `test_a_prediction_collects_two_copies_of_a_run_that_finished_unattended`.
Seen to fail at c4cd5c8.

**Cost.** A pass on real machines reads both collected copies of every kept epoch back when it ends.

**Tried again.** `predict` on a stopped and on a finished Ray folder of c4cd5c8, which then resumed. Nothing broke.
