# A copy was refused for an etcd that it would not use

**Found by** the project's own tests, as a regression of the refusal of passes on a copy.

**How it showed.** `predict` on a copy of a local run's folder exited with 2, as it "would use that one's machines".

**Cause.** The refusal counted the folder's `cluster.etcd`, though a pass leaves out an address that the user has never trained with.

**Fix.** It counts only the places that the pass takes, in `verify --recompute` too.

**Test.** `test_no_address_or_path_is_taken_from_a_copy` in `tests/test_borrowed_runs.py`, unchanged.
