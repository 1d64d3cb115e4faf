# K83: `train` kept threads and sockets for machines that were gone

**Found by** the nineteenth recorded check, whose `train` grew from 58 threads to 69 while eight machines were replaced.

**How it showed.** With no `backup`, six replacements left nothing behind. With one, and four machines frozen and replaced, 27 threads were asking where 3 had been.

**Cause.** Each round of the backup calls every machine that the run has ever had. A call to a host that does not answer holds a thread and a socket for 10 s, and rounds may be a second apart. The elected agent does the same while `train` is away.

**Fix.** A round does not call the machines that the coordinator named as departed in the round before. They still count as silent. After a round that was left in doubt, and in the last, all are called.

**Cost.** A departed machine that comes back is asked for its copies a round later.

**Test.** `a_machine_that_is_spared_the_call_still_counts_as_silent` in `crates/archive/src/roll_call.rs`. The count of threads was taken by hand, and is now 2 after the same four replacements.
