# N11: Frozen askers hold up the others (open)

**How it shows.** 32 askers stop reading in the middle of a large answer, and a healthy one waits 29 s. It was seen on a bare server, and not in a run.

**Cause.** To bound its memory, an agent makes only 32 large answers of a kind at once, and a turn is held while a send blocks.

**Not fixed.** The bound stays, since an agent that dies at its cap is worse. Giving up a blocked send sooner while others wait has not been tried.

**Test.** `frozen_askers_hold_up_nobody` in `cluster/src/net/turns.rs`, which is expected to fail.
