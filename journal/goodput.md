# What the faults of a long run cost

**Decision.** A machine that is silent or has had notice gets a successor at once, which loads its nodes. A leaver's nodes move when an epoch has been saved. etcd's members are
dealt over the racks. A silent machine is still waited for for an epoch, so that a cut redoes no work.

These are epochs lost in `benchmarks/goodput.py`: eight machines with links of 20 Mbit/s, and epochs of 25 s. Each figure is one run, on three cores of a host at a load of 70, and of 160 to 190 for the last column. All had the reference's bits.

| | goal | f6e02ef3 | successors, moves at a save, and etcd spread | also own shards, and the silence carried over |
|---|---|---|---|---|
| 30 s of notice, with a spare | 0.5 | 1.6 | 0.3 | 0.4 |
| nine agents restarted in turn | 1.5 | 4.4 | 1.5 | 0.8 |
| a machine lost, with a spare | 1.6 | 1.7 | 1.7 | 1.9 |
| a rack of three lost, with spares | 2 | no racks | 2.1 | 2.0 |
| the three lowest names lost | 2 | 7.8 and a person, at 075f0b3 | 1.8 | |

**The lost machine's goal is missed.** It costs the half epoch in hand, a wait as long as the last epoch, and the start, so 1.5 is the floor. The start is down to 0.5 s. But in those two runs the load had made
the last epoch 27 s and 31 s long. The simulation, with even epochs, gives 1.6.

## A spot market

`spot_market` ran once, for 37 minutes and 79 epochs, on a draft of 679b8a7a and at a load of 100 to 195. It kept **89.6%** of the undisturbed rate, where the goal is 90% over an hour. Every epoch had the reference's bits, and nobody typed anything.

| faults | seconds that each cost |
|---|---|
| three notices | about 1 to 4 |
| four crashes | 42 to 46 |
| one rack of four, early in an epoch | 26 |

## What each change gains

| change | gain |
|---|---|
| Nodes move at a save | The work in hand, which is half an epoch on average. |
| A machine that has left is not waited for | The wait, of an epoch or 25 s. With no spare it gets 5 s, or every restart would shrink the run. |
| The successor loads meanwhile | The time to fetch and load tiles. The benchmark's are too small to show it. The simulation holds it with tiles that hang. |
| A start takes a machine's own local shards, and fetches only the rest | From the swap to `resumed`, 1.8 s became 0.5 to 0.7. Six machines had been fetching from two. |
| The wait includes the 5 s before the report | Up to 5 s, if epochs take over 20 s. |
| A new coordinator counts a silence from when the nodes' links did | Its own election, of 6.5 s, when the lost machine had the last one. |
| An elected leaver gives its lease up | The next coordinator ran within 0.7 s, where a lease lasts 5. |

## Options that were not built

- **Waiting only as long as the work in hand took,** or less. That would meet the goal. But a cut that is shorter than an epoch is promised to redo nothing wherever in the epoch it falls, and a scenario holds that.
- **Spares that hold tiles before any fault.** A spare cannot know its slot, and no machine has room for all of them.
- **Putting the members on distant names anew at each change.** Machines come and go every few minutes, and each move of a member is a moment of risk. Distance only breaks ties, so a member that works stays. Racks do move them.

## Wrong guesses

- That Slurm's warning could be a notice like any other. It goes to every machine, and a leaver's copies do not count, so under a real Slurm the agents waited 24 s for an epoch that nobody could hold. With a mirror the copies
  do outlast the machine, so such an agent now only stays until its epoch is saved, which took 3.8 s. Elsewhere leavers wait for an epoch only if two machines stay.
- That it was enough for nodes to ignore a SIGTERM that goes to every process. etcd took up to 7 s to end, and both members went together. It and the coordinator ignore the signal too.
- That a command may ask each agent once for its roster. In the first audit of racks (seed 4710001), `verify --join` through an agent that was 0.2 s old called all others silent. It now asks again, and that seed holds.

## What is left

Machines that have gone for good count as silent until `--gone` names them. After two such, a command needs etcd to be sure of the latest epoch.
