# K29: A forged dataset with good checksums was trained on

**Fixed for a folder when a command starts. Open for a bucket, and for a folder that is written to while a run goes on.**

**Cause:** the fingerprint was computed at import and only ever compared as a name. With F2, a machine passes over what another user has put in a
group's folder, and with G9 a stranger's copy in the cache is dropped, but the dataset's own files were trusted.

**Fix:** `Dataset::check_fingerprint` computes it again from the files, so existing datasets are covered and no format changes. `train`, `predict` and
`verify --recompute` refuse a mismatch. `reference` only warns, since it is how one finds out what a forgery would have done, and
`security/odd_input_panics.py` needs that for its control. A run that has begun on real machines is only warned of a failing checksum, since they may hold good copies.
A dataset of 256 MB or more that has passed is remembered by its files' inodes and times of change, which a writer cannot set back.

**Tests:** `test_labels_that_are_forged_in_the_dataset_itself_are_not_trained_on`, which fails without the fix, and `crates/graph/tests/fingerprint.rs`.
`test_labels_that_are_forged_in_a_bucket_are_not_trained_on` is expected to fail.

**Cost:** one pass over the dataset on one core, the first time that it is used. A source with a damaged part that no node reads is now refused.

**What is left** needs each part to be checked as it is fetched or read. The fingerprint hashes tables in stretches of 1 MiB, which do not follow
tiles, so each machine would read most of `vertices.bin` and `labels.bin`. Passing a whole bucket through the submitter would undo the reason to use one.
A digest for each tile is cheap to check, but only a new fingerprint could cover it. That is the way, at the next change of format.
