# `verify` never ended while one disk hung

**Found by** the operator's testing.

**How it showed.** It printed nothing for as long as reads hung on one machine.

**Cause.** Reading a store through may take hours, so it had no limit. Nor had `export`'s last holder, or the first look at the run's own stores.

**Fix.** The reader is watched, and gives up after 40 s in which it gets no further. The other two waits end after 120 s without progress.

**Cost.** `verify` fails on a disk that stands still for 40 s, even if it would have recovered.

**Test.** `tests/test_bounded_commands.py::test_verify_names_a_machine_whose_disk_hangs`
