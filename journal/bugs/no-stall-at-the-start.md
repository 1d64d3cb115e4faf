# D10: No stall was told of a machine that was cut off while a run started

**How it showed.** For 30 s after a start, and for ever while tiles or the saved epoch were fetched
(`stalls/cut_before_the_start.py`, `clients/stall_late_after_start.py`). Nor was one told while `train` waited for machines
(`stalls/restart_during_check.py`).

**Cause.** Missing etcd was excused for 30 s even when others had it, and no monitor ran before the first assignment.

**Fix.** The excuse ends once any machine has a coordinator, and the backstop on progress covers the rest. `submit/standstill.rs`
applies it before there is a monitor, and to the command itself.

**Tests.** `crates/protocol/tests/starts.rs`, not run without the fix, and `test_a_run_that_waits_for_its_machines_says_so`, seen
to fail without it.

**Cost.** A run whose agents are started slowly by hand logs `stalled` and `resumed`. A launcher gets 30 s to start new agents,
since nothing shows how far it is. A command that hangs before it has the folder's lock, or after it has opened the log, says so
only on the terminal.

**Tried again.** Agents that came 9 s apart gave true stalls and one `resumed`. A new command still called a frozen machine that it had
never heard a cut, if a fetch from it was under way. That is mended, and `starts.rs` was seen to fail without it.
