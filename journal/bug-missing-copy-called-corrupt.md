# N4: `verify` said `corrupt` of copies that were only missing

**How it showed.** Just after a holder came back with an empty or old disk, `verify` failed as `corrupt`, though nothing had failed a checksum.

**Cause.** Every entry of `problems` made the error a corrupt one, and too few copies were among them.

**Fix.** It is corrupt only for a bad copy, a damaged commit log or a wrong epoch. A missing copy or record is still in `problems`, and the exit code is still 1.

**Test.** `test_a_missing_copy_is_not_corrupt` in `test_verify_words.py`. It fails without the fix (seen).

**Cost.** For a missing copy, `Run.verify` raises `StratumError` in place of `CorruptError`.
