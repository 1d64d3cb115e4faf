# H1: A new graph could not be imported without labels in three forms

**Showed** in a hunt. The documents say that a new graph needs no labels, but a `HeteroData` without `y` or pairs was refused, and so
were tables without pairs if they had a `--kind-column` or no features. **Cause:** each form had a check of its own, written for training.

**Fix:** they are accepted where nothing is labelled. A mask without `y` is still refused. **Tests:** the first two in
`tests/oracle/test_questions.py`, which fail without the fix. **Cost:** none.

**Tried again.** By reading, and by running its tests on the merged code. Nothing was found.
