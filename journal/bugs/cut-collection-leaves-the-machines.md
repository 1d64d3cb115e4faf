# After a cut collection, a run left the machines that had its epochs

**Found by** the recorded check of clients' requests.

**How it showed.** `train` was killed while it collected, the agents were off, and the job then named another launcher. The roster was deleted, the run called its
latest epoch lost, and the advised `--redo-lost-epochs` went back to epoch 0.

**Cause.** A folder with the latest epoch's name passed for a whole collection, which writes its records last.

**Fix.** The move needs that epoch's record too, and every other kept epoch unless the machines are named as gone.

**Cost.** Such a run cannot change its launcher until its machines answer or are named by `--gone`.

**Test.** `tests/test_giving_back.py::test_a_run_whose_collection_was_cut_short_does_not_leave_its_machines`.
