# An emptied folder passed for the run that it had held

**Found by** the testing of recorded histories.

**How it showed.** After `rm -r RUN/*` the job trained anew and made none of its checks, and a changed job was refused.

**Cause.** The shell leaves hidden files, and a missing file was read from its hidden spare.

**Fix.** Spares count only in a folder that has something else of a run, and are removed from any other before a new run begins.

**Test.** `test_identity.py::test_an_emptied_folder_holds_no_run`.
