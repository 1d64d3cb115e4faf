# One writer for each file of the log

**Decision.** Every process that adds to `events.jsonl` under Slurm puts its lines into a file of its own, named after the offset at which
they belong. Whoever comes next merges that file into the log. Nobody locks the log, and nobody truncates it (`events/claims.rs`).

| design | a stall is in `events.jsonl` while the command is frozen | a writer that thaws spoils nothing | readers can follow by offset |
|---|---|---|---|
| one file, under `flock` (075f0b3) | not if it froze with the lock: 3 of 1,000 freezes at 21 epochs a second | it can cut off newer lines | yes |
| a file for each process, merged by the holder of the folder's lock | never | yes | yes |
| `O_APPEND`, with no lock | yes | it can log an epoch inside the stall | not after half a line |
| copy the log, add the line, and rename the copy into place | yes | only if the command deletes others' drafts before each write | no |
| **a file for each append, named by its offset, merged by anyone** | yes | yes | yes |

The first and the last were built. The others fell to the arguments below.

## The problem

The command that writes the log runs on the batch script's host, and cannot tell of that host's loss. So agents, and the command on the
login machine, [add the stall as witnesses](bugs/slurm-batch-host-lost-untold.md). They took turns by the file's lock, and whoever found half a line cut it off.
Both steps assume that a process does not stop between two system calls. Two Slurm tests freeze the command, and so each failed about 3 times in 1,000.

## What lost

- **Merging by the holder of the folder's lock** was the plan. But the holder is the very process that is frozen or lost, and the stall is due in
  `events.jsonl` within 10 s. Every reader would have to merge for itself, a user's `tail -f` included.
- **`O_APPEND`** is not atomic on NFS. Nor can it make an append depend on what the log ends with, which "no epoch inside a stall" and "one line for a
  stall that three machines see" both need.
- **Renaming a copy** gives the log another inode, which `tail -f` does not follow and NFS calls stale. It also copies the whole log for one line.

## How it works

Giving a file a name that is not yet taken is atomic, also on NFS. So `RUN/slurm/OFFSET.jsonl` settles what the log says at that offset, and the loser reads
the winner's lines and thinks again. Merging writes those bytes to that offset, so it does no harm when it is repeated or late.

- **A name is free again after its merge,** and a writer that was frozen may take it. The log then has another whole line there, so that claim is dropped.
- **A claim of several lines can be half merged,** and a witness may then claim an offset in its midst. Claims are therefore merged in order. One claim for each line would
  be simpler, but a start on 1,000 machines logs thousands of lines at once.
- **Half a line that has no claim,** from a blackout or an earlier build, is overwritten. The new line is padded with spaces to cover it.
- **A write that fails** is tried again with the same bytes, since another may have merged them meanwhile.

A run with no `slurm/` folder has no witnesses, and writes straight to the log.

## Cost and tests

Under Slurm each append creates, renames and removes a small file, lists `RUN/slurm/` once and opens the log four times, all on the log's own thread. It needs a free block on the disk.
It has not been run on NFS, where it relies on close-to-open consistency alone.

`test_its_loss_in_the_middle_of_a_line_is_logged_after_the_whole_line` stops the command 20 bytes into a line, under a real Slurm. With 075f0b3 no stall
is logged in 15 s, whether the command is frozen or dead. The unit tests stop a writer after every byte, and race four writers.
