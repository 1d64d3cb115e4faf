# N101: An agent that froze within a turn of its loop did not know that it had

**How it showed.** In [a check](../promise-checks.md), small 930013, one `status` called a machine that had just thawed a cut in the network. The log and the epochs were right.

**Cause.** Found by reading, as the record has no heartbeats. A turn looked for a pause at its start, and noted the time once its heartbeat was made. A freeze between the two was
never seen, so the heartbeats lacked `is_just_back`. That flag also keeps a thawed agent from vouching for the latest epoch, though no old answer was seen.

**Fix.** A turn notes the time at which it began (`agent/turns.rs`).

**Test.** `a_pause_within_a_turn_is_not_forgotten`, which fails if the turn notes its end instead. No test freezes a real agent within a turn.

**Cost.** An agent whose turn itself takes 2.5 s now vouches for nothing in the next 5 s, as after any other pause.
