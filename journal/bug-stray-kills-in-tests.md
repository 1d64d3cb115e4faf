# Commands in the tests were killed from outside (cause not proved)

**How it showed.** In one run of the whole suite, two `stratum train` commands of different tests died of SIGKILL in the same second. Twice before, on a host that
ran several suites and audits at once, an `export` and a node had died so. The kernel had killed nothing for memory.

**Likely cause.** The host has 32,768 process ids, and the suite's processes and threads go through them in about half a minute. A signal for a process that died that long ago then hits
a stranger. Stratum signals only children that it has not yet reaped, so it cannot be the sender. The tests also run Ray's and Slurm's daemons, some of which were found to outlive
their tests. The sender was not identified.

**What was done.** `.ci/run` runs the tests in a namespace of process ids of their own. On a recent kernel that has four million, and all that is left in it ends with it. No test changed.
