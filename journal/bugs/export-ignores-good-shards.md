# `export` did not put good shards together

**Found by** the following of leads, and the testing of launchers.

**How it showed.** With another shard bad on each of two machines, or with shares on Ray's former hosts, it called an intact epoch corrupt or lost.

**Cause.** Shares that had all shards, and stores from former hosts, were each tried alone.

**Fix.** `rebuild` takes all shares, then local shards, and is tried again with the former hosts' stores. `export --parts` falls back on the same fetch.

**Test.** `tests/test_true_answers.py::test_an_export_takes_each_shard_from_a_copy_in_which_it_is_good`
