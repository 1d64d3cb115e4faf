# N2: Epochs that an earlier stop had collected passed for the whole run

**How it showed.** After a Ctrl-C, a resumption and a power cut at the submitter, `verify` read only `RUN/kept/`, named nobody as silent, and called the run corrupt.

**Cause.** A folder with no roster passed for one whose machines had been given back.

**Fix.** Those of B4 and B9. The roster is synced, and a folder is whole only if its assignment, which is synced before any machine hears of it, says that the machines have stopped.

**Test.** `test_epochs_that_an_earlier_stop_collected_do_not_pass_for_the_run` in `test_answers.py`. It fails with c4cd5c8 (seen).

**Cost.** None.
