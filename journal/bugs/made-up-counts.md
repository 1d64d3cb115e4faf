# Made-up counts became a model's numbers

**Found by** the testing of tracing.

**How it showed.** A relation's mean degree of 20 trained as 1, and a branch on `num_edges` went the wrong way.

**Cause.** A count was guarded only if the user's own frame asked for it. The second trace changed all counts by so little that their quotients stayed. The check saw the difference, and dropped it as undecided.

**Fix.** Counts are guarded through PyG's stores too, and refused as factors. The second trace spaces its made-up counts quite otherwise. A count of some vertices becomes the engine's own, which also lets `CorrectAndSmooth` scale itself.
Refusing every branch turned away `num_edges > 0` on full relations too, so whether a relation is empty is now looked up and answered truly.

**Test.** `tests/oracle/test_closed_check.py`. `tests/oracle/test_kinds_arguments.py`.

## A count that `int` had made plain

**Found by** the testing of the fix above.

**How it showed.** A module that branched on `int(data["disease"].num_nodes) > 57` predicted for a new graph with 56 diseases as if it had more. With 3,000, `2000 < int(n) < 4000` trained as false.

**Cause.** `int` gives the made-up number, which nothing can follow from there. The check against torch covered a limit on the run's own graph, since the true count lies between the piece's and the made-up one. Nothing checked a new graph.

**Fix.** Python now holds the run's operations against the module on a piece of the new graph too, which needs no knowledge of how the count was taken. For a range or an equality, one more trace has `int` give the kinds' true sizes, and must agree unless a shape stops it.
The command line refuses other graphs if the module applied `int` or the like to a count, or if its code goes another way in torch with one vertex of each kind, as after `operator.index`, which cannot be intercepted.
Refusing `int` itself would have been shorter, but would have turned away `view(int(x.size(0)), -1)`, and missed `operator.index`.

**Cost.** `predict(new_graph=...)` samples and rehearses one piece first.

**Tests.** The last three of `tests/oracle/test_kinds_arguments.py`, which fail without the fix.

The testing of that fix found a new graph refused though it took the run's branch on `x.size(0)`, since its piece took the other. A difference then counted only if the piece was traced as the graph is.
The testing of that found that such a branch hid a limit on a plain count beside it, and every logit had the wrong sign. The piece is now held against its own trace. `test_nor_is_one_on_a_relations_plain_count[AskingTwice]` fails without that.
