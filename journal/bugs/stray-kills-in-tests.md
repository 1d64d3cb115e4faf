# Commands in the tests were killed from outside (cause not proved)

**How it showed.** In one run of the whole suite, two `stratum train` commands of different tests died of SIGKILL in the same second. Twice before, on a host that
ran several suites and audits at once, an `export` and a node had died so. The kernel had killed nothing for memory.

**Likely cause.** The host has 32,768 process ids, and the suite's processes and threads go through them in about half a minute. A signal for a process that died that long ago then hits
a stranger. Stratum signals only children that it has not yet reaped, so it cannot be the sender. The tests also run Ray's and Slurm's daemons, some of which were found to outlive
their tests. The sender was not identified.

**What was done.** `.ci/run` runs the tests in a namespace of process ids of their own. On a recent kernel that has four million, and all that is left in it ends with it. No test changed.

**It was seen once more,** inside such a namespace, on a host where other suites and fault scripts ran. Every place that sends a signal was then read again.

- The product sends SIGKILL in `Process` and in the supervisor's `end_group`, and only to a child that it has not reaped, or to that child's group. `stratum train` is started by neither, and asks for no SIGKILL at its parent's death.
- The harness finds its processes by a mark that names one test's folder, and psutil checks a process's start time before each signal.
- A whole suite takes 2.7 of the namespace's 4.2 million ids, so none is used twice there.

But a process also has an id outside, among the host's 32,768. So the likely sender was a script outside the namespace that held an old id. Nothing runs beside the suite in continuous integration.
