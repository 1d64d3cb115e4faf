# Machines come and go

**Decision.** With no spare, the plan for the survivors is made while a machine is waited for or has notice. It amends the running plan, and its tiles are fetched before it is issued.
A job starts on three quarters of its machines. A machine whose short faults add up gives way to a spare, and one that its scheduler calls dead is not waited for. Nodes still start again at each change of machines.

Each figure is one run, with machines as network namespaces on four cores of a busy host, which were 60% to 98% busy. The graph has 200k vertices with 256 features, links carry 50 Mbit/s, and the machines count the edges.

| seconds from a silent loss until the nodes train | b704d41e | planned during the wait, and amended | also fetched ahead |
|---|---|---|---|
| 12 machines, with a spare | 24.9 | 24.8 | 25.1 |
| 12 machines, no spare | 35.5 | 27.6 | 26.9 |
| 48 machines, with a spare | 26* | | 27.1 |
| 48 machines, no spare | 41* | | 28.4, 31.3 |
| the pause for a newcomer, 12 machines | 7.8 | 6.6 | 1.8 |
| the same, 48 machines | 6.7* | | 3.1 |

| tiles that get another machine | must | b704d41e | now |
|---|---|---|---|
| 1 of 12 goes, and another comes | 8% | 44%, 58% | 8.4%, 8.4% |
| 1 of 48 | 2% | 99.5%, 96%* | 2.0%, 1.4% |

\* From an earlier measurement, on eight cores. The run of 31.3 s came after a spare had taken a slot, and its machines received nearly a whole dataset. Why was not found out. Nothing was run with 96 machines.

Goodput is saved epochs times their mean length over the time, in 7 to 9 minutes with links of 10 Mbit/s and epochs of 20 to 32 s. One epoch more or less is 5 points. Every epoch had the reference's bits.

| fault | goal | b704d41e | now |
|---|---|---|---|
| one of 6 machines frozen half of the time, with a spare | 90% | 61% | 100% |
| its node killed every 1.6 to 1.8 epochs, with a spare | | 55%* | 91% |
| a notice of 45 s every 1.6 to 1.8 epochs, no spare, a new machine an epoch later | 85% | 60% | 75% without fetching ahead, 76% with it, and 84% once no review began during a notice |
| the same, detached, every 1.9 epochs | 85% | | 81% |
| the same, with a new machine at once | 85% | 77%, every 2.0 epochs | 87%, every 2.8 epochs |

**The goal for notices is not shown to be met.** In the runs of 84% and 81% the run shrank once, and each newcomer then became the next leaver's successor. The run of 87% had fewer notices than the goal asks for.
A change of plan costs the restart, and whatever the nodes have computed while the epoch was being saved.

Planning for 24 machines took 5.4 s, and 15.3 s with a lost machine in the roster. Now that only machines in touch count edges, it takes 5.0 and 5.7 s.

Later runs of 10 minutes, one each, gave these figures. With no spare, a run now shrinks without a machine that costs a greater share of the time than it does of the work.

| fault | goodput |
|---|---|
| a notice of 45 s every 1.8 epochs, at random gaps; at equal gaps | 84%; 88% |
| one of 6 machines frozen half of the time, with a spare | 96%, of epochs of 19.2 s |
| the same with no spare, where five machines could keep about 92% | 83% |

## What was tried

- **A newcomer's partition of the usual size** is made of scraps of all the others, and sent 50% to 80% more partial sums than they did. Where links set the pace, the predicted epoch was 38% longer than without the newcomer.
  So sizes down to half are tried. With 11 machines a search is often better still.
- **A search's plan, with its partitions in the order of the machines,** moved 310 of 313 tiles when a machine came back, though its split was the one from before the loss. Seating each partition where most of its tiles are moved 28.
  For a twelfth machine that is new it still moves two thirds of them, which the machines fetch while they train. So at that size the aim of twice the least movement is missed where the search wins.
- **Searching whenever the run grows** moved 98% of the tiles at 48 machines. Our guess is that the search won by sizing partitions to measured speeds, after which they could not change seats. Now no search is made for a gain of under 4%.
- **Never searching when the amendment is good enough** let a run of 11 machines end over 5% slower after one loss and one newcomer.
- **Growing while a machine had notice** took the leaver's successor, and was undone a second later. Those two restarts cost up to 14 s.
- **Forgiving a tenth of the time** let a machine whose node was killed every 18 s keep its slot through four kills, in the simulation. A twentieth does not.

## What is left

- A new coordinator or plan forgets the debts.
- A detached run whose machines cannot read the dataset has no planner, and waits as before. Nor does a detached run hear its scheduler.
- A successor that is late for 2.5 s still loses its place. If all spares are late when the wait ends, the stall says that there is no spare.
