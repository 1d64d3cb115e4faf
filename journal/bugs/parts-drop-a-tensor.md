# `export --parts` left out a tensor whose name had rotted

**Found by** the operator's testing.

**How it showed.** One flipped bit in one copy's header gave exit code 0, and no such weight or table.

**Cause.** A skimmed shard checks only the tensors that are read, and one with a damaged name is never read.

**Fix.** Each holder first reads its copy through against the manifest, as for every other reader, and only sound shards are used. That costs one more reading of the epoch on each holder, and no traffic. Hashing the result instead would have brought every table through the command's host.

**Test.** `tests/test_true_answers.py::test_parts_lack_no_tensor_whose_name_has_rotted_in_one_copy`
