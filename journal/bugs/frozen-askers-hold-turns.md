# N11: Frozen askers hold up the others

**How it shows.** 32 askers stop reading in the middle of a large answer, and a healthy one waits 29 s. It was seen on a bare server, and not in a run.

**Cause.** To bound its memory, an agent makes only 32 large answers of a kind at once, and a turn is held while a send blocks.

**Fix.** The bound stays. A server hangs up on an asker that has taken no byte for 2.5 s, if another waits for its turn.

**Test.** `frozen_askers_hold_up_nobody` in `cluster/src/net/turns.rs`, which was expected to fail until then.

**Cost.** Among more than 32 askers, one that pauses for 2.5 s has to ask for its piece again. Each further 32 that freeze in the queue add about 3 s.

**Tried again.** The code was read for slow askers and short cuts, and nothing was found. No run had more than 32 askers.
