# `--from` went on from a removed run of the same path

**Found by** the testing of a researcher's study.

**How it showed.** The first run was removed and trained anew. The second kept the epochs of the removed one, with no word.

**Cause.** An equal path was accepted before the recorded hash was compared.

**Fix.** The hash decides. The path counts only if no run can be read there.

**Cost.** Repeating `--from` is refused once another run has taken the old one's path.

**Test.** `test_identity.py::test_from_takes_all_kept_epochs_or_has_not_begun`.
