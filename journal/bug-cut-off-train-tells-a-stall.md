# K15: A `train` that was cut off told a stall while its machines saved

**How it showed.** With the submitter cut off, the log said `stalled` and `status` beside it exited 0, while the machines trained on. That they might be training was said only
after `replace_after_seconds`, and only if no machine at all was heard.

**Why the stall stays.** The submitter hears the same, nothing, whether its machines are lost or it is cut off. In the first case it must tell a stall within 10 s, so it does in both. The stall
could be made true only by having the machines stop without `train`, and losing the submitter must not stop a run.

**Fix.** It no longer claims to know. If the unheard machines could fill the plan, and none that is heard has a coordinator, the first report names them and says that they may be training.
`status` there says "as far as this host can see", and exits 1 (B4).

**Tests.** `a_command_that_may_be_cut_off_says_at_once_who_may_be_training` in `late_listeners.rs`, which was not run without the fix, and B4's.

**Cost.** A longer reason when many machines are really lost.

**Tried again.** The code was read, and nothing was found. No new fault was dealt.
