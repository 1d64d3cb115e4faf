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

## Under Slurm

There the command and the machines share the run's folder, so a cut and a loss need not sound alike.

**Fix.** A machine in one of the first three slots that has been out of touch with the command for 1.25 s, in either direction, rewrites `RUN/slurm/sign` twice a second while its nodes run well.
The command holds a stall back while that changes, unless it hears a machine with a slot that is not well. It tells the stall 5 s after the last sign.

**Not chosen.** New epochs in the mirrors would show the same, but only where epochs take less than the 10 s.

**Tests.** `tests/schedulers/test_slurm_batch_host.py::test_a_command_that_is_cut_off_tells_a_stall_only_when_there_is_one`, which failed before, two in `submit/src/cut_off.rs`, and the audit's `cut_machine_that_only_logs`.

**Cost.** One more field in the command's message to agents. Nothing is read or written while all are in touch.

## When only some machines are cut off

With one working machine cut from `train` alone, the log said that it was unreachable, and `status` said `stalled` and exited 0, while some 80 epochs were saved. Here too a cut and a loss need not sound alike, since the others are heard.

**Fix.** The coordinator's state, which every heartbeat passes on, says whether it hears all working machines with nothing late. The monitor leaves a machine's silence out once that has lasted 4 s, while a machine whose nodes run
passes that word on freshly. `status` uses the same monitor. The coordinator takes the word back 2.5 s after a fault, which is before the monitor would begin to use it, so the report of a lost machine comes when it did.
After a fault beyond such a cut, the report comes as soon as the word is taken back.

**Not chosen.** The heard machines' links would show that the other's nodes live, but not that its agent and disk do. Passing the unheard machine's heartbeat on through the coordinator and a third machine would also name the right node
in a later stall, but takes three new messages. Adding only "may be training" to the stall would have left the log without its epochs.

**Left.** If the nodes start again during the cut, or anything is late, the stall names the unheard machine too. The log lacks the starts of that machine's processes. A prediction needs every machine's results, so there the cut is a stall.

**Tests.** `simulation/tests/unheard.rs`, and `test_a_machine_that_only_train_does_not_hear_stalls_nothing_until_it_is_lost`, which failed before.

**Cost.** One flag in the coordinator's state.
