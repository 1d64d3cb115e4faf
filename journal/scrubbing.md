# How fast the scrubber reads

**Decision.** After each copy an agent rests for as long as its bytes take at 2 MB/s. Local shards count too, and the commit log has a budget of its own.
If a round would then take over two minutes, it rests less, but at least 19 times as long as it has read.

| one agent, with four copies of GCNII 32 x 256 (25 MB each), over 120 s in which nothing is saved | MB/s from the disk | its share of a core |
|---|---|---|
| a rest of 50 times the reading's time, and of 5 s at most | 7.4 | 1.8% |
| **a rest by bytes** | **1.7** | **1.2%** |

That is one run of each, side by side on a busy Xeon, and both agents of a run agreed within 0.1%. So a MB takes about a millisecond, and the search for rot fell from 0.8% of a core to 0.2%.

## The problem

128 emulated machines [read 83 GB an epoch](where-the-time-goes.md), and on real ones agents and etcd take 2 to 4% of the cores. The rest was capped at 5 s, so a copy of gigabytes, as with learned
embeddings, was read nearly all the time. Local shards and the whole commit log were read at every round, with no rest of their own.

**A wrong guess:** that the scrubber was most of an agent's time. It was about 40%. The other 1% of a core is heartbeats and the disk's pulse, and etcd is apart from that.

## Options

| option | outcome |
|---|---|
| The same rest by time, with no cap | Not built. A machine that is paused for a minute while it reads would then rest for an hour, and no interval could be promised. |
| 5 MB/s, which keeps a round of 30 s for the main job | Not built. It saves a third. |
| 2 MB/s at any size | Built in f51897c5. A round takes 30 s at most for checkpoints of 10 MB, and a minute for the main job's. But it takes 7 hours for checkpoints of 10 GB, and 3.5 for 1,000 kept epochs of the main job. The best epoch may lie there for days. |
| **2 MB/s, or faster for a twentieth of the time** | The main job's rate stays. The other two take 17 and 9 minutes at 1 GB/s, in a test of the schedule. A pause cannot stretch a rest beyond what the bytes take at 2 MB/s. |

With three kept epochs of 200 MB on two emulated machines, rot in the oldest was repaired after 13 s by b704d41e, after 205 s at 2 MB/s, and after 51 s now. That is one run of each on a busy host.

A copy counts as 200 kB at least, or thousands of tiny ones would be opened without a pause.

## What it uncovered

Small copies are now read sooner in the simulation, and `an_epoch_that_loses_its_copies_on_the_way_to_being_saved_is_fetched_again` failed: the nodes were started a second time, after "no work moves".
The test had passed only because the rot was found late. The nodes drop an epoch from their outboxes once a roll call has confirmed it, before etcd has published it. If all its copies were
lost just then, it could not be fetched again, and the coordinator published no later epoch either. Now such an epoch holds up no other, as if it had rotted a moment after it was published.
With 600 instants in place of the test's 60, no run starts twice.

That was half of the stall. While a publication is pending, epochs that are finished later stay in the outboxes, to spare the disks. So if the lost epoch was the last one finished, no successor was ever copied,
and the restart ended in `--redo-lost-epochs`. That happened in 32 of 600 schedules that rot a committed epoch while etcd and the coordinator fail. Now the next epoch is copied in its place, and it happens in none.

`kills_between_which_epochs_are_saved_cost_no_slot` failed too, and that test was wrong. Its 20 kills cost about the 20 s after which a machine is [unreliable](coming-and-going.md) and gives way, a rule that came later.
With the old scrubber it failed on 47 of 60 seeds, and with the new on 49; its own had been a lucky one. It now deals the same kills on six seeds. The machine must never count as dying, and must keep its slot through 13 kills.
With the later rule taken out, 20 seeds keep the slot through all 20 kills. If saved epochs do not clear the count of kills, which is the bug that it guards against, it fails at the eighth.

That test allowed any placement after the 13th kill, and so was not as strict. It now holds that the slot goes only by the rule for unreliable machines. Beside it the first test is back, with its 20 kills and its assertion,
on six seeds. It kills nodes on two machines at once, which that rule charges to neither.
