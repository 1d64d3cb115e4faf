# Two cases of wrong rates under a scheduler

**Found by** the testing of tracing, and the later testing of models.

**How it showed.** Under `MultiStepLR`, DistMult's rows moved at the first group's rate, 5,000 times too slowly. With a warm-up and a second scheduler, the first rate stayed for good.

**Cause.** Listed rates are absolute, and the first group's list was the job's. A rate that something else had moved was noticed for only three schedulers.

**Fix.** DistMult gets the list of a group at the default rate, or a scaled one, or is refused. The first rates must be what the scheduler itself gives.

**Cost.** Such jobs get other bits, and Python refuses to resume their stored runs.

**Test.** `tests/oracle/test_trained_answers.py`. `tests/oracle/test_training_loops.py`.
