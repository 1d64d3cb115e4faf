# B4: `export` took the latest epoch from a stale log

**How it showed.** With the log behind, or one bit of it flipped, `export` wrote an older epoch and exited 0 (`saving/export_older_than_saved.py`).

**Cause.** `status`, `export`, `verify` and Python each worked the latest epoch out for themselves, from whichever source was nearest.

**Fix.** `Archive::open` works it out for all of them. The log is only a floor. Stores in the run's folder give their last record, and agents
what they know. `Answers::are_enough` then says whether nothing later can have been announced:

| heard since the call began | why that is enough |
|---|---|
| an agent that has heard etcd, and a coordinator that knows the latest | every commit goes through that etcd |
| every machine | an announced record is on two, and at most one disk is lost |
| all but fewer than `copies`, each caught up | one holder of the record answers |
| nobody, for a run that gave its etcd up, or keeps its stores in its folder | the folder has all there is |

Otherwise the command names the silent machines and exits 1.

**The one exception.** A stall must be told by `status` within 10 s, and the audit requires an answer while `train` runs. So in the run's
own folder `status` then exits 0 with `stalled`, "at least epoch N" and a `doubt`. If `train` is cut off from machines that go on, that N can
be below what `--join` gives on the other side. A reader of the JSON must heed `doubt`; Python and the metrics do.

**What remains.** While nodes run, the answer is the epoch last declared to the agents that answer. If the coordinator's machine is cut off,
with `train`, in the instant between its declaration and their hearing of it, `--join` on the other side is one epoch behind. Counting
committed records there too was tried on paper and dropped: it made a later answer lower than an earlier one far more often.

**Tests.** `roll_call`'s unit tests, and `test_answers.py::test_a_damaged_or_lost_log_hides_no_epoch`.
The Python tests were run against the earlier build, and none passed.

**Cost.** A command in doubt takes 3 s and refuses where it used to answer. With two or more machines silent, a sure answer takes 0.75 s.

**Tried again.** The code was read, and its scripts and tests were run with all other fixes merged. Nothing broke.
