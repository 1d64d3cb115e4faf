# A log of over 4 kB hid every standstill of `train` itself

**Found by** the project's own tests, once checksums had made the log longer.

**How it showed.** A resumed `train` whose dataset hung said nothing, for ever.

**Cause.** The thread that writes TensorBoard's file read the log's first 8 kB at each poll, and the watchdog takes over 4 kB for work that moves.

**Fix.** It reads nothing while the log's length and time stay the same. Reading only 64 bytes failed, as a line need not begin with its time.

**Test.** `tests/test_bounded_commands.py::test_a_long_log_hides_no_standstill_of_the_command`
