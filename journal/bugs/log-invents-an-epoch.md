# One flipped bit in the log invented an epoch

**Found by** the following of leads.

**How it showed.** Epoch 12 became 92. `status` vouched for it, and `export` and `train` called it lost.

**Cause.** The log is a floor for the latest epoch, and had no checksum.

**Fix.** Each line ends in a CRC-32, and a line that fails it is left out. A field `crc32` was tried first, and broke a reader that compares whole events, so it is white space, as in the run's JSON files. That costs 33 bytes a line. A line without one still forbids going back, but if no record bears it out, commands say so and exit with 1.

**Test.** `no_flipped_bit_makes_a_line_say_anything_else` in `cluster/src/events.rs`, and `tests/test_true_answers.py::test_a_flipped_bit_in_the_log_invents_no_epoch`
