# Notices

**Decision.** SIGTERM marks a machine as leaving. Its copies then stop counting, and the repairs that the coordinator already makes move them. Its vote in etcd
moves in the same way. The coordinator lets all leaving machines go together, and an agent waits for that for 25 s at most. [Nodes have since learnt to move too](goodput.md).

| design | of 1,000 schedules of `--notices`, those that leave a kept epoch short of a copy |
|---|---|
| exit at once, as 075f0b3 did | 1,000 |
| **hand over** | 0, and 0 of 8,000 |
| the same, counting copies on machines that have not heard of the notice | 0 |
| the same, not waiting for a commit that is under way | 0 |
| the same, with no half second between the coordinator's word and the exit | 0 |

## The problem

Both holders of the latest epoch got SIGTERM, and 30 s later their disks went. The run then needed `--redo-lost-epochs`. Having every machine sync its own shards
does not cover this alone: epoch 0, the best epoch, older kept ones and learned embeddings have no replicas in memory.

## How long it takes

One run each, of three machines on one busy host with a tiny model, from the signal to the last exit.

| who gets notice | seconds |
|---|---|
| all three | 0.6 |
| all three, and every process of theirs | 1.1 |
| two of etcd's three members, with two spares | 2.3 |
| one after another, while training | 1.1, 14.1, 0.6 |
| one after another, once the run has finished | 0.8, 1.0, 0.6 |

The 14 s were not traced. They are probably the wait for a new coordinator and for the first leaver's member of etcd to be replaced. A leaver that gave up its lease
would shorten both.

## What each part is for

The last three rows show that the schedules do not reach those races. They are guarded against by argument.

- **Only machines that have heard of the notice count.** After each start every machine has the base, and most are then told to remove it. A stale heartbeat shows such a copy
  as good, so the leavers would go while the last others were being removed. A unit test holds this.
- **A commit under way** may have counted on the leaver's copy before the notice was heard.
- **All go together,** because one with nothing to hand over may run the coordinator, whose successor takes 5 s, or be needed for etcd's quorum.
- **The half second** lets a batch of notices be seen as one, and the coordinator's last word reach the others before its own machine exits.
- **The vote moves.** The holders of epoch 0 in a small run are often two of etcd's three members. Their epochs would be safe, and a person would still have to type `--new-etcd`.
  A leaving machine registers as one that cannot run a member, as one with a failing disk does. The simulation only assumes this, and `tests/test_notices.py` checks it.

## Options that were not built

- **The leaver pushes its copies.** That would need no coordinator, but a second way to place copies, and removal would undo its work.
- **The supervisor passes the signal on.** Under systemd the agent has had its own, and would take this for the second. So the notice goes by stdin.
- **Children ignore SIGTERM.** etcd installs its own handler in any case. The agent starts again whatever the signal ends, and the epoch under way is lost either way
  until nodes can move before their machine goes.
- **Handing over under Slurm.** Each store has a mirror in the run's folder, and Slurm signals all machines together, so agents there end at once as before.

## Wrong guesses

[The thirteenth check](promise-checks.md#the-thirteenth-check) has five that were found later.

- That a leaver could give up after 5 s with no coordinator. An election after a lost lease takes that long, and an outage of etcd longer. It gives up early only if
  the run is over, or if it was last told that no other machine stays. So the last machine of a run that is shut down in turn, which has no quorum, does not wait.
- The first end-to-end test asked `status` for progress just after the coordinator had left, when `status` rightly says that it cannot know. It now reads a machine's commit log.
- That the only machine which stays may always be told in advance that it can go. Under load, three machines had all their processes signalled at once. The coordinator had heard two notices when it died, so the third
  machine left on its advance word, unheard. The next coordinator took it for an heir that might come back, and the other two sat out their notice. This is inferred from the log of the one test that failed.
  The last heir now stays until its own notice is known, unless the others are done with it.
