# Exact ROC-AUC and average precision, by a sort across the replicas

**Decision.** The last stage's replicas keep their held-out scores, sort them together, and add integers along them. The
histograms that did this before are gone; df9e758 has them.

Average precision of 3 binary labels on 2,971 validation vertices, whose logits were given the following shapes
(`tests/oracle/test_curves.py`):

| logits | scikit-learn | 2,048 fixed bins | **sorted** |
|---|---|---|---|
| about normal | 0.545 | 0.545 | 0.545 |
| spread of 1e-7 around 0 | 0.545 | 0.321 | 0.545 |
| spread of 1e-4 around 0.3, -4 and 2 | 0.545 | 0.227 | 0.545 |
| spread of 1 around 1e6 | 0.541 | 0.211 | 0.541 |
| spread of 300 | 0.545 | 0.354 | 0.545 |
| heavy tails, from 1e-9 to 1e8 and beyond | 0.545 | 0.385 | 0.545 |
| whole numbers, so mostly ties | 0.437 | 0.437 | 0.437 |

The bins were as wrong for ROC-AUC, which had not been noticed: 0.553 for 0.881 in the third row, and 0.500 in the fourth. Over
ten such shapes, for labels and for classes, the sorted result was within 2e-16 of scikit-learn's.

It is also cheaper. The stand-in at a quarter has 106,000 held-out vertices and 32 classes. With one small layer on 4 partitions,
evaluated every epoch:

| metric | MB moved an epoch | peak MB | planned peak MB |
|---|---|---|---|
| accuracy | 49.1 | 76 | 106 |
| average precision, in bins | 75.9 | 118 | 186 |
| **average precision, sorted** | 69.6 | 96 | 143 |

The host was too crowded to tell their times apart. Bins cost the same on any graph and the sort grows with the held-out scores, so
on a graph some times larger, with as few nodes, it is the dearer one.

## The problem

[Histograms](accuracy.md#roc-auc-without-sorting) add in any order, and two scores in one bin are a tie. They had been tried on a
trained model's scores only. Early epochs, rare labels and decoders have scores that barely differ, and `best_by = "val_score"` then
chose by a wrong number. Links had got two patches: bins that followed a sample of the scores, and an exception for where the sample misled.

## The options

Only the first and the last were built.

| way | why not |
|---|---|
| fixed bins | the table above |
| bins that follow the level and spread | one centre and unit cannot serve two clusters or a heavy tail; it was the patch for links |
| bins at quantiles, or refined in rounds | needs the scores kept, or a second forward pass, and is still not exact |
| every replica counts against all the positives | exact, but every replica receives every positive |
| **a sample sort** | each score crosses once, and a replica receives at most 1.5 times an even share |

We had written that "the exact area needs every score in one place". That was wrong. A range of the sorted scores needs only
four counts of what comes before it.

Three things keep the promises. Regular sampling bounds a range whatever the scores are, so the planner can count it. Ties at
a range's start travel as counts, since all scores may be equal. And each positive's precision is cut to a step of 2^-64, so the ranges, which
depend on the plan, add up to a result that does not.

A class's score is its log-odds against the rest. At first two rows that tie in exact arithmetic, such as `[0, 1, 2]` and `[3, 5, 4]`
for the first class, could round apart, which moved the result by 9e-5 on whole-numbered logits. Now only differences enter, in order of size.

## What is weak

The planner does not know how many held-out vertices or pairs a partition has. It sets aside room for all of the partition's
vertices or for all of the dataset's held-out ones, whichever is less, and for pairs that is usually all of them: 16 bytes each on every
node of the last stage. A count for each tile would end that.
