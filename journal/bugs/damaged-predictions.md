# `predict` passed on rows that a disk had damaged

**Found by** the check of histories.

**How it showed.** A flipped bit or a block of zeros in a machine's outbox gave wrong rows and exit code 0, also in parts.

**Cause.** Rows wait there for the slowest node, and had no checksum.

**Fix.** A node ends its file with a digest of the rows as they were in memory, and whoever writes the result checks it. It costs one hash a row, and nothing in training.

**Test.** `no_flipped_bit_and_no_zeros_pass_for_predictions` in `cluster/src/parts.rs`
