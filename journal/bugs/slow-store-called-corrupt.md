# A20: A store that took over 3 s to list was called corrupt

**How it showed.** `saving/export_gives_up_after_3s.py`.

**Cause.** `export` read every manifest and the whole commit log, and gave that 3 s.

**Fix.** It reads one record and the names of the copies, and waits two minutes for a holder that is slow. A timeout is never `Corrupt`.

**Test.** `test_answers.py::test_a_slow_disk_is_waited_for_and_a_failing_one_is_not_corrupt`.
The Python tests were run against the earlier build, and none passed.

**Cost.** None.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.
