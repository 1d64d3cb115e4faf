# `save_every`: an evaluation waits for the next saved epoch

**Decision.** Only multiples of `save_every` and the last epoch are saved, logged and evaluated.

| `save_every` | written to disk | seconds, start to end | last weights |
|---|---|---|---|
| 1 | 2,527 MB, 2,530 MB | 17.8, 20.5 | the same |
| 10 | 275 MB, 275 MB | 12.6, 11.3 | the same |
| 100 | 42 MB, 43 MB | 9.2, 10.4 | the same |

That is 1,000 epochs of GCNII 4 x 128 on 400 vertices with `eval_every = 10`, on two emulated machines of a busy host,
twice each. Bytes are the kernel's count for all the run's processes.

## What becomes of an evaluation between two saves

The best epoch must be exportable, and `patience` must end a run on a checkpoint.

| option | against it |
|---|---|
| save every evaluated epoch too | with the default `eval_every = 10`, asking for 100 gives the middle line above, six times the bytes |
| evaluate as before, and choose the best among the saved | the log shows a better epoch that cannot be had |
| save an evaluated epoch if it is the best so far | only the last stage knows, after the others have moved on; and early on nearly all are |
| refuse unless one setting divides the other | a user who sets only `save_every` is refused for a default |
| **evaluate at the next saved epoch** | the validation curve is no finer than `save_every` |

Only the last was built. The rule depends on the epoch's number alone, so nodes, coordinator and reference agree without
a message, and a run that is made longer ends where it would have anyway.

Unsaved epochs get no event. `epoch_saved` means durable on two machines, and a second kind of event would have needed
its own way through crashes to appear exactly once.

## Gaps in the commit log

A missing number used to mean a record that had been lost, to be fetched from another machine. Now each record says
how many epochs it skips, so it links to the one before whatever `save_every` was at the time. The setting may therefore
change between starts. If lost epochs are redone after such a change, the run saves what the new setting asks for, and an
old epoch that it passes over stays lost.
