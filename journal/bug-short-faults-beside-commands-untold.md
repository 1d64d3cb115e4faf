# N52: Two short faults beside a command are not told (open)

**How it showed.** In two of 4,000 new seeds of the simulation's `--commands`, the checker found a node held away or dead with no stall that named it. In 9103216 a machine
loses power for 3.6 s, 2.4 s after `train` has restarted. In 9103929 a node freezes for 9.5 s just after a pass has finished. Both runs go on by themselves.

**Cause.** Not found. It is not known whether the monitor or the checker is wrong, nor whether earlier builds did the same.

**Fix.** None was tried.

**Tests,** both expected to fail: the last two of `simulation/tests/schedules.rs`.
