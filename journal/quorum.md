# Who may go on when machines are missing

*The vote described here is gone: etcd's quorum is now the only one. See [pauses.md](pauses.md).*

A lost machine's slot goes to a spare, and etcd is founded afresh when it has no quorum. Together those let both sides of a split
network go on. The simulation first showed it, in 9 of 3,000 aimed schedules. On real processes, with two machines and two spares,
one side saved 275 epochs and the other 264. The bits were the same, but a side resumed below an epoch that the other had saved,
which promise 1 forbids.

We had chosen that knowingly. [An earlier simulation](recovery.md) found runs that waited for ever beside spares, with most machines
destroyed, and we let a minority go on after 66 s. That was the wrong trade: it gave up a promise to save the user one command.

## The options

| who may replace a machine | why not |
|---|---|
| anyone, after a wait (up to 275209a) | Both sides save. |
| etcd's quorum | etcd must be founded afresh after it loses its data, and then each side can have one. |
| most of all machines, spares included | Spares come and go unannounced, so each would need a vote to join. Idle ones that vanish would stop a healthy run. |
| only the submitter | A run must outlive its submitter, and a machine lost in that time. |
| most of the lineup | A run on two machines, the usual small one, could never replace either. |
| **most of the lineup, with the submitter breaking a tie** | Chosen. |

Only the first and the last were built. The others fail by argument.

A majority alone is not enough, because each replacement changes the voters. Say `a` and `b` replace `c` by `s`, and only `a` and `s`
hear of it before a split. Then they are most of the new lineup, and `b` and `c` most of the old. So a change is first *proposed*,
with both lineups, and needs a quorum of each in one generation, as in Raft's joint consensus. That takes one more generation.

## What it costs

Of 60,000 ordinary simulated schedules, 32 lost most of a lineup for good before a spare had a slot. They now stall with
`needs_majority` until the user runs `--redo-lost-epochs`. Shrinking the voters as soon as a machine is overdue would spare some of
those. It is not built.

A machine with a wiped or old disk learns the ledger and the lineup from all whom it can reach, before its vote settles anything. If
it wakes on the smaller side of a split, though, beside a machine that it had once voted out, the two can make a quorum of a lineup that
is long gone. An old disk cannot be told from a good one there. Denying the vote to every machine that has restarted would close that, but
then a blackout that kills one machine would always need the user. We left it open.

## Wrong guesses

- **That the user's leave could be a property of the order.** A split during the leave then let both sides use it (seed 1000009341).
  Now the submitter carries the leave, as a vote that does alone, and drops it once the nodes have run.
- **That epoch 0 needed no vote,** as it is the same everywhere. Both sides committed it. That did no harm, but it now waits too.
- A coordinator that has lost must also stop claiming generations. Each claim reaches the other side through the submitter, and ends
  the generation that runs there. With only two spares cut off, the log used to flap twice a second.

The splits also found that a coordinator which had just been cut off could end the run. It heard of a new epoch from the submitter,
saw no copy in its stale reports, and called the epoch lost (4 of 20,000 schedules). Only this generation's reports count for that now.
With that fixed, 20,000 schedules with 34,903 splits had none in which both sides saved, or one resumed below a saved epoch. Three told a
stall or a victim late. Of 30,000 more at d70ffac, from seed 1000100000, none had both sides saving, and six fail:

| seeds, less 1,000,000,000 | what happens |
|---|---|
| 103260 | The user gives leave while the last holder of the latest epoch is cut off. The run says so, and goes back to epoch 0. |
| 109457 | A submitter that hears only a spare tells `resumed`, and then nothing for 16 s, while the machines go on saving. |
| 113878, 124364, 127350 | A victim is not named within 10 s. These were not looked into. |
| 129191 | Both holders of epoch 0 are destroyed, with no machine in reach to copy it to. The checker seems to have counted a removed copy when it allowed that. |

The submitter's vote is on its disk. That also ended [a restart's going back](real-machines.md) to a machine that had been replaced,
when a wiped one was the first to answer.
