# Made-up counts became a model's numbers

**Found by** the testing of tracing.

**How it showed.** A relation's mean degree of 20 trained as 1, and a branch on `num_edges` went the wrong way.

**Cause.** A count was guarded only if the user's own frame asked for it. The second trace changed all counts by so little that their quotients stayed. The check saw the difference, and dropped it as undecided.

**Fix.** Counts are guarded through PyG's stores too, and refused as factors. The second trace spaces its made-up counts quite otherwise. A count of some vertices becomes the engine's own, which also lets `CorrectAndSmooth` scale itself.
Refusing every branch turned away `num_edges > 0` on full relations too, so whether a relation is empty is now looked up and answered truly.

**Test.** `tests/oracle/test_closed_check.py`. `tests/oracle/test_kinds_arguments.py`.
