# C9: A dataset in a bucket lost its names

**Showed** in `data/bucket_forgets_names.py`. **Cause:** nothing said which files of names a dataset has, so a missing
one meant "no names", and none was copied from a bucket.

**Fix:** import lists them in `names.json` with their SHA-256, and `meta.json` says that there is such a list. All
readers go through `Dataset::names`, which checks it. The cache gets the names too; for an older dataset every possible
file is asked for each time. The digests were first put in `meta.json` itself, which made the same graph from tables and
from arrays differ there.

**Tests:** `test_a_bucket_answers_by_the_users_ids` and `test_names_that_are_lost_or_changed_are_never_taken_for_none`,
which fail without the fix. **Cost:** two more small files, and the ids are downloaded. Fingerprints are unchanged.
