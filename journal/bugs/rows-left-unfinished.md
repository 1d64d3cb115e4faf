# An exchange ended with rows unfinished

It was in no release. It came with [the sums on arrival](../sums-on-arrival.md), and a sweep of random models and plans found it.

**Shown by** a weighted GCN on a graph with self loops, and a hub that has none. Some plans hung, and others saved wrong weights with no error.

**Cause.** Threads share a hub's long list as several tasks, and its chunk waits for those. A list with no terms got no task, so its chunk never became ready.
A flow ended once it had no stream and no task left, and nothing asked whether all chunks were finished. So the layer before's rows went on in their place.

**Fix.** A long list always has a task (f83bc353). And a flow fails unless each of its legs says that it is done (6e6b67be), so any other cause ends the generation too.

**Tests.** That graph is in `test_same_bits.py`. `a_gather_whose_rows_never_become_ready_fails` tries the guard by itself.
