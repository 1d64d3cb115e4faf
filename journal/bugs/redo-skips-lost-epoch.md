# A redo trained through a lost epoch without saving it

**Found by** the testing of runs' histories.

**How it showed.** A run with `save_every = 10` had ended at epoch 62, its best, and lost it. `--redo-lost-epochs` with more epochs ended well, and 62 could never be exported. Where the records were lost too, a redo under another `save_every` dropped the best epoch, and one with `patience` added restarted for ever.

**Cause.** Only a run that still ended at such an epoch was refused.

**Fix.** Nodes that redo the latest epoch or the best are told to save it, whatever the job's `save_every`. If its record is lost too, the redo is refused with the setting that mends it, and the run's log says which is the best. No redo ends before the epoch that the run had reached.

A first fix refused every such redo, which broke one that had worked.

**Cost.** Some redos are refused until `save_every` or `eval_every` is set as the message says.

**Test.** The three tests of a redo in `tests/test_keeping.py`.

**Another `eval_every`.** The same testing then showed that records which were made again under another `eval_every` named another best than the log, whose own was removed.
A redo that would not evaluate the log's best is now refused with the setting that mends it. One that evaluates more keeps the log's best up to the log's last epoch.
`test_a_redo_that_evaluates_other_epochs_keeps_the_best_of_the_log` shows both.
