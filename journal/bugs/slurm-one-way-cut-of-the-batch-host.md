# Under Slurm, a one-way cut of the script's host was laid to a healthy machine (open)

**Found by** the audit under Slurm on the last build (`threads`, seed 99005), once. It was not repeated.

**How it shows.** The host of the job's `train`, which also had two nodes, was cut off in one direction for 12 s. After 4.9 s a stall named the coordinator's healthy machine, and neither node. It added that its own host might be the one that is cut off. The run resumed 1 s after the cut had healed.

**Cause.** Not traced. It looks like [the known limit](../../docs/known-issues.md#what-commands-tell) of a `train` that is cut off, which can name only whom it does not hear.

**Why it stays.** No fix was tried, and it has no test.
