# N4: `verify` said `corrupt` of copies that were only missing

**How it showed.** Just after a holder came back with an empty or old disk, `verify` failed as `corrupt`, though nothing had failed a checksum.

**Cause.** Every entry of `problems` made the error a corrupt one, and too few copies were among them.

**Fix.** It is corrupt only for a bad copy, a damaged commit log or a wrong epoch. A missing copy or record is still in `problems`, and the exit code is still 1.

**Test.** `test_a_missing_copy_is_not_corrupt` in `test_verify_words.py`. It fails without the fix (seen).

**Tried again.** In [the sixth check](../promise-checks.md), `export` said `corrupt` 14 times of an epoch whose holders had all been destroyed. It now does so only if a copy was
there and bad. `test_nor_is_an_epoch_whose_copies_are_all_gone` fails without that (seen).

**Cost.** For a missing copy, `Run.verify` raises `StratumError` in place of `CorruptError`. So does an export of an epoch that has no copy left.
