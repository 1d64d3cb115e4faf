# F6: Scoring pairs showed the weights to other users

**How it showed.** During `predict --pairs`, any user could read the weights and every embedding (`security/pair_scores_expose_the_weights.py`).

**Cause.** The command made its own scratch folder, with the default mode.

**Fix.** It uses `scratch_in`, as all others do. One sibling was found: replacing a file that its owner had closed to others opened it again.
A draft now has no more rights than the file that it replaces.

**Tests.** `test_scoring_pairs_shows_the_weights_to_nobody` and `test_an_export_leaves_a_closed_file_closed`, in `tests/test_strangers.py`.

**Cost.** None.

**Tried again.** The fix was read for ways round it, and its script was run again. None was found.
