# H3: `to_pyg().embed` of a built-in model for links gave rows that nothing scores

**Showed** in a hunt: they were 0.5 from `predict(embeddings=True)`, with the same shape. **Cause:** `embed` always stopped before the head,
whose output is the embedding when there are pairs.

**Fix:** it includes the head for such a run. **Test:** `test_a_built_in_model_embeds_as_the_run_does`, which fails without the fix. **Cost:** none.

**Tried again.** By reading, and by running its tests on the merged code. Nothing was found.
