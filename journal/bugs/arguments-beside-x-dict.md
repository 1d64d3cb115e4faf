# Arguments beside `x_dict` were left out or made up

**Found by** the testing of tracing, and the following of leads.

**How it showed.** `y` and `train_mask` stayed `None`: 38% right for 99%. A module's own decoder was replaced if pairs were in two relations, or in one with no edges.
Relations without weights got ones, and the user's own `node_id` became a count. After `unknown_ends="add"`, `x_dict` was refused.

**Cause.** `Contents` counted as given what `Kinds.apart` did not hand on, and the dataset kept no note of what import had filled in or dropped.

**Fix.** Labels are given, also as dictionaries. Pairs that cannot be given are refused. Import notes in `columns.json` which relations had weights and which kinds had their own `node_id`, but only where that
is in doubt, so other datasets keep their seals. Where no note exists, `guesses.py` varies the weights. Only a kind's embedding needs the kinds' vertices in order.

**Left.** A dataset that an earlier version imported does not tell of its `node_id`.

**Cost.** Some modules that trained are refused. A dataset that gets the new note has another seal when it is imported again, which takes `--replace`.

**Test.** `tests/oracle/test_kinds_arguments.py`.
