# `parts.json` vouched for another epoch's rows

**Found by** the following of leads.

**How it showed.** Of two overlapping exports both succeeded, and the index named the wrong epoch. An export that began afresh also left the earlier index.

**Cause.** Only the machines checked the command's token, and beginning afresh removed only `parts/`.

**Fix.** Every file goes through `Filling::write`, which checks the token before and after. A request that is on its way cannot be called back, so the index has each file's SHA-256: a late writer withdraws an index that its file contradicts, and `stratum.Parts` checks the hashes.

**Cost.** Every file is hashed as it is written and as `stratum.Parts` reads it, and `parts.json` has one more field.

**Test.** `a_location_that_is_begun_afresh_loses_its_index_and_takes_nothing_of_the_earlier_command` in `cluster/src/parts.rs`, and `tests/test_true_answers.py::test_python_reads_no_part_that_its_index_does_not_vouch_for`
