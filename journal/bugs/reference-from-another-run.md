# `reference --from` took the epoch of another run

**Found by** the last review of the fixes.

**How it showed.** If the job's own run had gone on from A after epoch 2, `--from B` went on from epoch 2 of B, though B had 4, and said nothing. Nor were the dataset's names checked.

**Cause.** The inherited epoch was used without asking whose it was.

**Fix.** It is used only if that run has the inherited weights. Otherwise the reference takes the latest, and warns that it differs from the job's run. It opens the old run as `train` does.

**Test.** `tests/test_identity.py::test_a_reference_goes_on_from_the_latest_epoch_of_another_run_than_the_jobs`
