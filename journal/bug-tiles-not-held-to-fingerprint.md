# K29: Whoever can write a dataset's own files is trusted

**Partly fixed.** With F2, a machine passes over what another user has put in a group's folder. With G9, a stranger's
copy in the cache is dropped.

**Open:** a forgery with good checksums in the dataset's own folder or bucket is trained on.
`test_labels_that_are_forged_in_the_dataset_itself_are_not_trained_on` shows it, and is expected to fail.

Two designs were weighed, and neither was built. The fingerprint hashes tables in blocks of 1 MiB, which do not follow
tiles, so to check against it every machine would read most of `vertices.bin` and `labels.bin`, and existing datasets do
not store the blocks' digests. A digest for each tile is cheap to check, but a forger can write those too unless the
fingerprint covers them, which changes every fingerprint. The second is the way, at the next change of format.
