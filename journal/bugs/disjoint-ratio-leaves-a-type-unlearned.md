# `disjoint_train_ratio` left a rare type unlearned in silence

**Found by** the testing of models.

**How it showed.** `score_pairs` refused a type that the training pairs had, and the metrics scored it with no word.

**Cause.** Import looked for held-out types among all training pairs, and not among those that are learned.

**Fix.** It names such a type, as it does one that no training pair has. The metrics still count its pairs: they are the model's true scores, and leaving out what it has not learned would flatter them. Learning one pair of each type was not built, as it would give the same source another fingerprint.

**Test.** `tests/oracle/test_rivals.py::test_import_names_a_type_of_which_no_pair_is_learned`.
