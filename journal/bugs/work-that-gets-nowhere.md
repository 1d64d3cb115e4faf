# Work that moves and gets nowhere is not told (open)

**How it shows.** Only by reading: it is the limit that breaks P66, "a run is never silent". No such loop is known. One that read a file for ever would keep the backstop quiet.

**Cause.** The backstop counts reading, writing and paging as progress, so that a long epoch or load is no stall.

**Why it is open.** For its first 10 s, and for any longer time, such a loop does just what a sound node does that streams its tiles once for each layer of a long epoch.
So no rule that looks on from outside can tell it in time and keep P70, "ordinary slowness is no stall". Two weaker rules were weighed, and not built:

- A limit on the time between saved epochs, as a multiple of the longest so far. There is none before the first, and an evaluation or a shrunk run can take any multiple.
  A limit that is safe would come hours late, and so not keep the promise either.
- To count only the steps that loops note. Planning, loading and fetching rely on the kernel's counts, so each loop that was missed would be a false stall. And a loop that notes can be endless too.

**Test.** `reading_the_same_file_for_ever_is_no_work` in `base/progress.rs` is expected to fail.
