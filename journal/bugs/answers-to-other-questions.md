# H2: `partners` and `score_pairs` answered other questions

**Showed** in a hunt. `partners("13")` listed the partners of vertices 1 and 3. An empty pair was skipped, which shifted every later score,
and an id with a line break became two questions. A list of numpy's integers or torch's rows raised an error.
**Cause:** questions were written to the command's file as they came.

**Fix:** one string is one id, arrays become Python's values, and a field that is not one line is refused.
**Test:** `test_each_answer_is_to_its_own_question`, which fails without the fix. **Cost:** none.

**Tried again.** By reading, and by running its tests on the merged code. Nothing was found.
