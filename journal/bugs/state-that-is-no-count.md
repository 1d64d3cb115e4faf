# H4: State that was no plain count decided a result unseen

**How it showed.** These were accepted, and trained as in their first calls: a result that depends late on a string, a large array or list, another package's object, a file that the module writes, the date,
`os.urandom`, or `scheduler.last_epoch`. So was a window of a few steps after the 300th. And made-up steps did harm: they filled a large array that served as a log, wrote through `os.open` and SQLite, and
overwrote a real checkpoint from a thread or a pool.

**Causes.** The trial began only if a number was seen to change, and then relied on moving that number. Its steps ended at 300, or in silence at the first that failed, which a skipped `torch.save` could cause.
Only `time` stood for the system. Only the calling thread was hushed.

**Fix.** The trial now takes each of the job's steps, which shows any state whatever its kind, so it is enough to see *that* something changes (`words` and `Bulk` in `state.py`). The scheduler steps along.
A step that fails ends nothing. `outside.py` moves the calendar as well as the clock, gives random bytes their extremes, and hears from an audit hook that a file is read.
A file that the code both reads and writes is followed in a copy. Threads that it starts are hushed too.

**Test.** `tests/oracle/test_other_state.py`, and the three that were expected to fail in `test_counts.py` and `test_count_trials.py`. All were seen to fail without the fix, but for the enum and the scheduler that decides nothing.

**Cost.** A module that keeps state waits up to a minute at each start of a job with over 300 steps. Arrays of up to 2^24 entries that a module holds are copied once.

**Still open.** What code will do late cannot be decided without running it, so two limits remain, and each has a test that is expected to fail.
- Steps beyond that minute are only sampled, with a warning. Refusing would stop long jobs that merely log their count, and no limit would hang a job of a million epochs that relies on `patience`.
- State that cannot be put back is not tried: a queue, a stream, a progress bar. Nor can a trial know that something else will change a file. Reading one gets a warning; asking whether it exists is not seen.

`sys.setprofile` was considered for C calls. It shows a call, but can neither change its answer nor see one that is reached only rarely, where the names in the code show both.
Of 30 harmless habits, four are refused, as they were before: a spinner from `itertools.cycle`, and a count in a named tuple, a frozen dataclass or a `Decimal`.
These cannot be moved ahead, so accepting them would let a job that is lengthened in its file go wrong in silence.

**Tried again.** 47 ordinary modules and losses, with dropout, caches, loggers and bars, were traced before and after, into the same operations. Four things had become worse, and are mended, each with a test in `test_other_state.py`.
A module with BatchNorm that merely names the date took every step, ten times as long. One that also keeps a sum was refused. Made-up steps went into a `queue.Queue`, which was at first mended only for code that names neither `wait` nor `result` (`test_nor_if_the_code_names_a_result`).
Now queues are private until the code does wait for another thread. That may be their reader, so it then gets what was put, or the trial would hang.
A thread that began in the trial stayed cut off from the network for good. Counts in an array of objects and in the number of attributes are now seen.

**Tried again.** That hung the trial for good in three cases which had worked: code that polls for the reader's answer, code that takes it from a `SimpleQueue`, and a bounded queue that nobody reads. Each was seen to hang, and has a test.
Their queues are real again from the start, so made-up steps reach them (`test_nor_if_it_names_a_way_to_poll_too`, expected to fail). A timer could tell such a wait, but not from a slow step on a busy machine.
