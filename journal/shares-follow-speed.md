# Shares follow each machine's speed

**Decision.** Tiles move between two epochs while the nodes live. A move is an *amendment* of the plan that the run was issued with. It is never saved, and every generation begins without one.
One rule sets the shares after each forward pass. [The manual](../docs/shares.md) describes it. No bit changes.

**On real machines it has shown no gain of its own.** The main job on 128 machines is 2.3 times as fast as b704d41e, where the goal was 3, but it is as fast with `replan = false`.
So that gain belongs to [the exchange](guessed-scales.md) and [the work before it](sums-on-arrival.md). On 11 machines nothing has changed. [Another page](scale.md#on-11-and-128-machines-against-020) has the runs in turns with b704d41e.

| s, by later epoch | tiles move | `replan = false` |
|---|---|---|
| 128 machines, in the same turns | 20.8, 21.3, 23.0, 29.4; 25.6, 27.9; 35.0, 24.9 | 23.9, 23.9 |
| 11 other machines, two turns | 64.7, 56.4; 54.4, 51.6 | 54.2, 52.9; 52.7, 54.4 |

On 128 machines a move paused the run for 0.7 to 1.9 s, where the goal was 0.5, and 3 to 7 machines had no share. A run before the exchange's changes, on more crowded hosts, took 44.7 s.

On one host, with a machine held to half its speed, three runs kept 63% to 67% of the undisturbed rate and b704d41e 61%. The goal was 78%. Pauses took 0.12 to 0.32 s, and one undisturbed run moved tiles too.
A machine that recovered did not get all its tiles back. [A second rule](what-a-pace-is.md) has replaced the one below.

## Where the time goes

These are the later epochs of one run each, from `benchmarks/where_time_goes.py`. Shares are of all cores. *Others* is the kernel's own work, which includes the tunnels.

| | forward | backward | reduction | an exchange | nodes | others | stolen | idle |
|---|---|---|---|---|---|---|---|---|
| 128, b704d41e, its best run | 22.4 s | 22.2 s | 3.4 s | 678 ms | 8% | 15% | 5% | 70% |
| 128, the best run | 11.3 s | 11.9 s | 0.15 s | 303 ms | 14% | 16% | 4% | 64% |
| 128, the worst run | 14.7 s | 14.5 s | 0.17 s | 429 ms | 12% | 14% | 6% | 66% |
| 128, `replan = false` | 11.1 s | 12.7 s | 0.15 s | 344 ms | 14% | 16% | 6% | 63% |
| 128, int8 | 11.4 s | 10.7 s | 0.33 s | 286 ms | 12% | 15% | 7% | 65% |
| 128, int8, b704d41e | 11.7 s | 12.6 s | 3.7 s | 360 ms | 11% | 16% | 7% | 65% |
| 11, the first run | 34.2 s | 33.8 s | 0.0 s | 984 ms | 34% | 26% | 7% | 31% |

**What stands in the way on 128 machines is not bytes.** Int8 sends 46 GB for float32's 200, and takes as long, with the same share in the kernel. That points to a cost for each packet or each wait, which we have not yet told apart.
On 11 machines an epoch takes 1.2 to 1.4 times what bare TCP needs for its bytes, so there only fewer bytes can gain much.

## Twenty epochs with faults

With the defaults on 128 machines, three were given notice and three destroyed, and nobody typed anything. The run finished in 776 s, and **all 20 epochs have the hashes of an undisturbed run on 11 machines.**
The notices cost 3, 3 and about 22 s, and each loss a stall of 22 to 25 s. One of the new plans used only 105 machines, and the later ones 124, 123 and 122.

## The problem

Every exchange waits for the slowest machine. A change of plan killed all nodes and lost the epoch in hand, so the planner tried each rival for two epochs or more, and grew more patient with every move.

## Where an amendment lives

| design | verdict |
|---|---|
| A new assignment that keeps the nodes | Not built. Saving, recovery, spare tiles and resuming would all have to know of two plans, and of a change between them. |
| A new generation for each move | Not built. It waits for a save, and makes every link again: 127 handshakes a node. |
| **State in memory, which any fault forgets** | Built. The protocol does not change, as a node that moves tiles only looks slow to it. |

That has three costs. After a fault the run takes one epoch with the plan's own shares. A machine keeps its planned tiles on disk, even with no share. And a notice, a newcomer or a loss still restarts the nodes, since those change which nodes exist.

A node builds its whole cell again with the code that loads it, and keeps only its weights and its links. To keep the matrices would save touching their memory, but loading needs that room, and the cap holds meanwhile.

## What is measured

The time that a node computes finds slow cores, but not a slow link, which makes all wait alike. So each node also notes how long after an exchange's start each peer's sums had come. A machine's lateness is the median over its links,
as a sender or as a receiver, whichever is greater. Its load is that plus its computing. On 128 machines the usual load of a forward pass was 7 s, of which 3.4 were computing, and the greatest 13 to 21.

## The rule, replayed

Traces of every machine's used and stolen cores, by 2 s, were replayed with epochs of 20 s. The figure is the busiest machine's load over the usual one.

| | 11 machines | 128 | 128, a larger graph |
|---|---|---|---|
| even shares | 1.49 | 2.83 | 2.00 |
| shares from the forward pass, used in the next epoch | 1.25 | 2.34 | 1.82 |
| the same, an epoch later | 1.34 | 2.57 | 2.01 |
| room for 3%, 10% or 100% more rows | 1.30, 1.25, 1.25 | 2.54, 2.48, 2.31 | 1.90, 1.77, 1.82 |

So the rule reads only the forward pass, and the backward pass is the time to count and fetch. How long it remembers, and how much noise it ignores, changed these by under 0.05.

The first run on 128 machines gave a longer trace, on which we tried bolder rules. A third of those machines were robbed again and again, so we expected that to drop them all would win. It lost:

| rule | busiest over usual |
|---|---|
| even shares | 3.21 |
| **the rule: nothing for the slowest, up to 3% of all speed** | **2.43** |
| the same up to 10%, with longer memory and room to double | 2.48 |
| up to 20%; up to 30% | 2.74; 2.92 |
| shares by the square of the speed | 2.39 |
| up to 10%, knowing the steal of machines that have nothing too | 2.54 |

**No rule gets below 2.3, since in every epoch a machine that was sound is robbed.** Whatever the others have been given, it then carries too.

## What the first runs changed

- **Fast machines got a quarter more, and were then robbed like any other.** Of the three heaviest in each of six epochs, four were such machines. Now a machine gets more than the usual one only if its lead is large beside the surprises of recent epochs.
- **A trial of a machine that had nothing gave it two thirds of a share,** which was too much for one at a quarter of the speed. It now gets what its last pace deserves, and at least a quarter.
- **On 11 machines there was room for under 2% more rows,** as the plan fills the cap with mirrors and references. To keep 10% free would cost every quiet run its delta coding. So a partition that grows gives up mirrors, and only then.
- **With epochs of 6 s, tiles moved after every one,** in a pause of 0.9 s, and the run was no faster than with even shares: 6.2 s on 48 machines. A move must now repay within the time that the last shares have lasted.
- **The run on 128 machines began 154 s after its command, and replaced three sound machines at once.** Every agent asked for the assignment of 4 MB up to four times, and the command wrote it anew for each, under a lock that its own loop needs. It is now written once.

## Threads that never sleep

A host that is crowded may be slow to wake an idle core, and the nodes' threads sleep often. So on 48 machines a loop of the lowest priority kept every core awake, in turns of 20 or 30 s.
With even shares, epochs took 5.3 to 6.3 s with it and 5.7 to 7.7 without. With moving shares they took 5.4 to 10.0 and 5.5 to 9.4. That is no clear gain, and it would burn cores that others could use. It is not built.

## What it replaces

Where tiles can move, the planner no longer tries new sizes on the same machines, and does not search when only single machines have changed. Its trials remain for other grids, for spares, and for jobs with staleness or learned embeddings.
It is told each epoch as that would have been with the plan's own shares, and a rival must beat what the epoch really took.

## Why separate machines

One host has no machines whose hosts take their cores for minutes. On 11 and on 128 machines of 4 cores we asked: do the nodes' own measures find the machines that hold the others up, and how long is the pause?
On 48: would threads that never sleep be robbed less? With all that built: what is the main job's table, in turns with the release? And do 20 epochs on 128 machines keep their bits while machines are destroyed and leave?
