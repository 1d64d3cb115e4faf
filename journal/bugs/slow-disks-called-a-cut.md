# N15: Slow disks under etcd were called a fault of the network

**How it showed.** Twice in a soak, while every disk blocked for seconds at a time, a stall had the cause `network`: "etcd cannot be reached from m0".

**Cause.** If only a few machines missed etcd, the way to it was blamed. But members that wait for their disks answer some callers in time, and others not.

**Fix.** For 5 s after any machine has told of a late disk, the user is given the cause `etcd`, and that a disk is slow. What the coordinator does is unchanged.

**Test.** `failure_detector::an_etcd_on_slow_disks_is_no_cut_in_the_network`, whose first case is the old verdict. It was not run without the fix.

**Tried again.** The first fix asked only about that instant, but a slow disk comes and goes, and etcd answers only after it. The test now has a disk that came back a
second ago. That was found by reading, and the case was not run without its fix.

**Cost.** None. A slow disk that only a member of etcd notices, and its agent does not, is still called `network`.
