# D25: After a wrong `--gone`, saved epochs were trained again in silence

**How it showed.** When the sides of the split met, the log jumped ahead and then fell silent (`known/wrong_gone.py`).

**Cause.** Nothing ended a generation that the commit log had overtaken.

**Fix.** A generation notes how far the log went when it started. It ends if a later epoch appears that its nodes have not reached, and
the next starts from there.

**Test.** `nodes_that_are_behind_what_was_saved_elsewhere_start_again_from_there` in `simulation/tests/storage.rs`. It fails with the
fix taken out (seen).

**Cost.** None.
