# Probabilities were taken for logits

**Found by** the testing of tracing, and the later testing of models.

**How it showed.** A decoder whose sigmoid was followed by `gather` or `clamp` got a second one. A module that ended in `softmax` had its ROC-AUC taken after another.

**Cause.** Only a decoder's last operation was looked at, and outputs only for binary labels.

**Fix.** The check's test for probabilities also covers such decoders, and classes where an area is asked for. They are refused. A decoder with no exponential, shift or final clamp in it is not tested, since a cosine of positive rows is a sound logit.

**Cost.** New runs of such modules are refused until they return logits.

**Test.** `tests/oracle/test_trained_answers.py`. `tests/oracle/test_training_loops.py`.
