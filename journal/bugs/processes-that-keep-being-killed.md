# A machine whose processes kept being killed held the run up for good, and `status` said `training`

**Found by** the third record of clients' requests.

**How it showed.** One machine's node got SIGKILL whenever it started, as from the out-of-memory killer. After 234 kills in 120 s a spare was still waiting.
With `train` detached, all 77 calls of `status` said `training` at the same epoch. The same held if the agent was killed, and `status` also missed frames that kept being damaged.

**Cause.** A kill is no strike, so that a run never fails for what is done to it. But the machine is never silent either, and each start counts as work that moves.
So nothing came due, and no single heartbeat showed a stall. An attached `train` hears each kill, and did tell.

**Fix.** The coordinator counts the losses of work since the last commit (`coordinator/relapses.rs`). Once they span 2.5 s, its state names the latest for 5 s, and `status` tells that.
A machine with five kills over `replace_after_seconds` is overdue like a silent one: a spare takes its slot, or the run shrinks, or the stall says what to do.

Counting kills as strikes was weighed. It would end a run that only needs another machine, and an agent that is killed forgets its count.

**Limits.** A new coordinator counts anew, so 3 of 117 calls still said `training` while the agent on its machine was being killed. That has [a fix of its own](elected-agent-keeps-being-killed.md). If kills are over 5 s apart, `status` says `training` in between, as an attached `train` says `resumed`.

**Cost.** A sound machine whose processes are killed five times with no epoch saved loses its place, and the coordinator's state has more fields.

**Tests.** `crates/simulation/tests/relapses.rs`.
