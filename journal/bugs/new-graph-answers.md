# C10: A new graph got wrong classes, embeddings or preparation

**Showed** in `data/new_graph_answers.py` and `splits/bucket_cache_keeps_old_preparation.py`. **Causes:** a run did not
record its classes; random embeddings are drawn by row, and ids were compared only for learned ones; and a bucket's
cache was named by the fingerprint, which leaves the preparation out.

**Fix:** `Predictions.dataset.classes()` gives the run's classes, and the command names them. With random embeddings, a
graph that has a known id in another row is refused. Drawing by id would have changed the bits of existing runs. The
cache is named by a digest of the whole manifest.

**Tests:** three in `tests/test_names.py`, on classes, random embeddings and a bucket's preparation, which fail without
the fix. **Cost:** with random embeddings and other ids, the run's own dataset must be there to compare with.
