# A quick build, a short check, and one pool of tests on all cores

| step | before | now | measured on |
|---|---|---|---|
| a one-line change in `crates/node`, until there is a binary | 208 s | 21 s, and 3.5 s for a second edit of that line | 2 cores before, 8 now |
| the lints and the engine's tests | no such command | 276 s for `make check`, with its build | 32 cores, shared with other work |
| builds, lints and Rust tests from a fresh clone | about 10 min, estimated | 7.2 min | 32 idle cores |
| pytest | about 30 min, estimated | 13.4 min, for 3,749 tests | the same |
| all of `.ci/run` | 39 to 45 min | **20.6 min** | the same |

That is one run, of 17184c62, with the packages' downloads cached. The phases below are from an earlier trial, on a host whose other half was busy.

## The problem

`.ci/run` did one thing at a time. pytest had ten workers on 32 cores, as a test "is a whole cluster", but most tests wait for the product's timeouts.
Before pytest, cargo ran over 60 test programs one after another. And the smallest change to the node was compiled on one thread for two minutes.

## Where the time goes

| phase | core-seconds | seconds in the trial | what was last, and why |
|---|---|---|---|
| all builds, pip and Go | 5,100 | 297 | The tests' build, which ran under `nice` and no longer does. The release was done at about 240 s, and pip at 174 s. |
| Rust tests and lints | 5,300 | 429 | `node/tests/same_bits.rs`, whose longest test tries 72 grids in a row. It had the last 64 s to itself. |
| end-to-end tests | 12,800 for 1,685 of 1,808 | 731 | They used 17 cores, a test took 11 s on average, and the longest took 276 s. Ray and Slurm are 27% of the workers' time. |
| the other 124, and `tests/oracle` | 4,500 | 830, on 8 cores | |

That is 27,700 core-seconds in all, so **the limit on 32 cores is 14.4 minutes.**
The tests peaked at 27 GB of memory and 12,800 threads, of the 32,768 process ids that the host has.

## What was changed

| change | what it gains |
|---|---|
| The control messages have a crate of their own. | A change to the node builds 2 crates again, and not 8. With 16 code units, 208 s became 75. |
| The `quick` profile compiles the upper crates incrementally. | Those 75 s became 11 to 19, on two cores. Its first build takes 198 s, and a changed comment 2.7 s. |
| pytest has 7 workers for 8 cores, and at most one for 3 GB. | 28 workers for 10 is nearly all of the gain. Two cores still get two. |
| `tests/ordering.py` starts long tests early, mixes the files, and keeps the oracle's short tests for the end. | Without it, a test of 276 s may start last. |
| Each worker has a session of its own. | Linux shares busy cores by session, so 28 workers would get as much as one background command. Not timed alone. |
| `Run.events` parses only the lines that are new. | Tests poll a growing log 20 times a second. Not timed alone. |
| `tests/cargo_test.py` runs a Rust test program for every 4 cores. | The programs took over 2,000 s in all, and ended after 429. |
| `make test` starts the builds, the installs, the lints and the Rust tests together, if there are 8 cores. | The release no longer waits for pip and Go, and its tail of one thread is hidden. |
| `.ci/run` builds the tests with no debug information and no incremental state. | `target/debug` is 1.2 GB, and was 11. |

## What was not done

- **Two pools of workers,** one for tests that compute and one for clusters. Their sizes need tuning whenever tests are added, and one pool balances itself. Collecting everything costs it 20 s.
- **Strictly the longest first.** Many of the longest tests start Ray, with over a thousand threads each. All at once, they could use up the host's process ids.
- **`cargo nextest`.** The longest program is as long as its longest test, so running single tests gains nothing over running programs, and nextest would have to be compiled first.
- **One program for the simulation's 21.** It would save about 110 core-seconds, which is 4 s.
- **pytest beside the Rust tests.** It would save about 3 minutes, but tests on both sides hold the product to real timeouts. This is the largest step left, with splitting the node's random grids over more processes.
- **More code units in the release.** They make the program larger, and the release is no longer what pytest waits for.

## The tests' system time has no single cause

`perf` on `tests/test_same_bits.py` put over 40% of the samples in the kernel. A test starts about ten processes, which live for a second or two.

| in the kernel | share of all samples |
|---|---|
| reading files | 10% |
| waking threads and switching between them, much of it in etcd | 9% |
| page faults | 6% |
| TCP | 3% |

The quick build has debug information, so its programs have 270 MB and not 30, and import hashes its own program. Eight tests took 24 core-seconds with it, and 20 with the release.
