# Shares follow each machine's speed

**Decision.** Tiles move between two epochs while the nodes live. A move is an *amendment* of the plan that the run was issued with. It is never saved, and every generation begins without one.
One rule sets the shares after each forward pass. [The manual](../docs/shares.md) describes it. No bit changes.

RESULTS

## The problem

Every exchange waits for the slowest machine. A change of plan killed all nodes and lost the epoch in hand, so the planner tried each rival for two epochs or more, and grew more patient with every move.

## Where an amendment lives

| design | verdict |
|---|---|
| A new assignment that keeps the nodes | Not built. Saving, recovery, spare tiles and resuming would all have to know of two plans, and of a change between them. |
| A new generation for each move | Not built. It waits for a save, and makes every link again: 127 handshakes a node. |
| **State in memory, which any fault forgets** | Built. The protocol and its simulation do not change, as a node that moves tiles only looks slow to them. |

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

## The questions for separate machines

One host has no machines whose hosts take their cores for minutes. On 11 and on 128 machines of 4 cores: do the nodes' own measures find the machines that hold the others up, and how long is the pause?
On 48: would threads that never sleep be robbed less? With all that built: what is the main job's table, in turns with the release? And do 20 epochs on 128 machines keep their bits while machines are destroyed and leave?
