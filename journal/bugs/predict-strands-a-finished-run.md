# One `predict` stranded a run that had finished while detached

**Found by** the recorded check of clients' requests.

**How it showed.** With `--exit-when-done`, `predict` collected the run and dismissed its agents. `status`, `export` and `verify` then failed for want of those machines.

**Cause.** Only under Ray did giving the machines back file that the run had ended.

**Fix.** It is filed whenever agents are dismissed.

**Test.** `tests/test_giving_back.py`.
