# The tests of same bits starved each other

**Found by** the project's own tests, on an idle host of 32 cores.

**How it showed.** Two tests of `crates/node/tests/same_bits.rs` failed twice at seed 3 with "the node fell silent". They passed twice on a busy host.

**Cause.** Not proved. Thirteen tests ran hundreds of nodes' threads and all their references in one process, which spent most of its time in the kernel, with dozens of
threads waiting for the lock of its address space. Heartbeats that pile up while a reference waits also count against the limit.

**Fix.** Each test has a process of its own, whose reference has two threads. The limit, the seeds and the cases are the same.

A second reader found the change as strict on bits, though it lightens the load and the reference has fewer threads. That reader also found that a test of several cases ran all of them once for each, which is mended.

**Test.** Those tests.
