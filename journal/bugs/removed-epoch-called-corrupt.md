# B15: An epoch that was removed during the export was called corrupt

**How it showed.** `clients/pruned_epoch_called_corrupt.py`.

**Cause.** Every failed fetch was `Corrupt`.

**Fix.** After a failure the run is looked at again. An epoch that it no longer keeps is bad input. `Corrupt` needs every holder to have been
read, and each copy to be missing or to fail its checksum.

**Test.** `test_answers.py::test_an_epoch_that_is_removed_while_it_is_read_is_no_longer_kept`.
The Python tests were run against the earlier build, and none passed.

**Cost.** None.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.
