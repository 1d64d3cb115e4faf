# The all-to-all: threads, slack and bytes

**The problem.** On one host a fifth of the processor's time went on TCP and a seventh was idle. On links capped at
1 Gbit/s, an epoch ran at 68% of their rate. Each node had T workers, which received and ran passes, and T senders,
all with blocking sockets (last at 20db065).

Figures on one host are for GCNII of width 256 on the stand-in, at 10 x 1. The Xeon's speed swings by a quarter from
one minute to the next, and the EPYC's by a tenth, so whole runs cannot show a few percent.

## Why cores were idle

We had blamed the fixed order of rounds, and lists of 100,000 terms that hold a link up. A trace of every round seemed
to acquit them: all ten partitions moved evenly, and ended within 25 ms of each other in an exchange of 750. Agreeing
on grids took 15 ms, and the mirrors up to 20.

Sampling every thread's state showed something else. On the EPYC, with 40 to 55 threads ready to run, they sat on
only 27 to 30 of the 32 cores. Eighty threads slept and woke 16,000 times a second, and the scheduler did not keep
up.

| tried | result |
|---|---|
| `SCHED_BATCH`, so that a waking thread preempts nobody | 7.10, 7.50, 7.64 s against 7.48, 7.92, 7.84 (EPYC). Inside the noise; not kept. |
| pinning each thread to a core, from outside | idle rose from 6% to 25%, or 18% with 5 threads a node (Xeon, 22 cores) |
| **one kind of thread, which never blocks on one thing** (831e547) | half the threads; see below |

Now a thread holds one frame to send and one round to receive, works on whichever can move, and sleeps only if
neither can. The argument against deadlock is the old one, as the two halves are the old two threads.

**That alone did not fill the idle cores.** On the EPYC, with 4 layers, no number of threads or lead made a difference:

| threads a node, rounds of lead | seconds an epoch, three runs |
|---|---|
| 3, 4 | 7.41, 6.82, 7.10 |
| 4, 4 | 7.02, 6.96, 6.54 |
| 3, 24 | 7.07, 6.82, 6.67 |
| 4, 24 | 7.13, 6.70, 6.64 |
| 6, 12 | 7.04, 6.95, 6.91 |

**Wrong guess: so the idle cores are only twins of busy ones, and nothing is to be had.** We stopped there (8766b70).
On the Xeon that was then 0 to 3% faster than before, with twice the idleness.

## What did fill them

What found it was a better measure. A trial build changes its settings from one epoch to the next, in turn, and each
epoch is compared with its neighbours. Five turns resolve about 1%, on a host where two runs differ by 20%. The build
also counted what each sleep waited for: mostly for another thread of the same node to finish with a link.

| 2 layers on the Xeon; each against its own neighbours | time |
|---|---|
| **a waiting thread makes any frame,** not only those of the next 4 rounds | -8%, give or take 4 |
| **begin the earliest frame whose link is free,** not simply the earliest | -5% |
| **sum the longest lists first,** on all threads and side by side | -5% (leaving them out altogether: -6%) |
| receive a round's frames before its own sums, to free the links sooner | +1 to +4% |
| send after a round, not before it | -1% |
| rounds of 2,048 rows, not 1,024 | -1 to -3%; not taken, as it needs 25 MB more of a node's 2 GB |
| 6 threads a node, not 4 | -3%, and no gain before the other changes; not taken, likewise |
| `SCHED_BATCH`; prefetching 3 or 12 edges ahead, not 6 | within 1% |

So the first suspects were guilty after all. A giant's list held its link for 13 ms, each other thread soon held a
frame for that same link, and then the node sent nothing to anybody. The trace could not show it, since it happened to
all partitions at once. The three changes are 5699edd, and 8766b70 has what they replaced. The other rows were
only ever in the trial build.

## How far to send ahead

Sockets' buffers hold many megabytes, which on a small graph is a whole exchange. Connections then share the link as
TCP pleases, and no round can be finished until the slowest has caught up, so the computing piles up at the end.

Eight network namespaces behind a bridge, capped both ways; the stand-in at a quarter, 8 x 1; one run each. The rate
is bytes sent over the whole epoch's time.

| | 1 Gbit/s | | 2.5 Gbit/s | |
|---|---|---|---|---|
| before all of this (d407b5e) | 8.59 s | 92 MB/s | | |
| packed, and a waiting thread sends all it can (605b0e7) | 7.17 s | 96 MB/s | 3.21 s | 214 MB/s |
| at most 8 rounds ahead | 6.88 s | 100 MB/s | | |
| at most 4 (9e1ae4b) | 6.69, 6.64 s | 103, 104 MB/s | 2.98 s | 231 MB/s |
| at most 2 | 6.62 s | 104 MB/s | | |
| at most 24, with `TCP_NOTSENT_LOWAT` at 128 KB | 6.74 s | 102 MB/s | | |
| **no limit, with that option between hosts** (5699edd) | 6.63 s | 104 MB/s | 3.05 s | 226 MB/s |

We first kept the limit of 4, as it seemed to cost nothing on one host. It cost 8% there. The socket option holds
connections together only when the link is what they wait for, and leaves the slack otherwise.

Then on 8 real machines of 4 virtual cores, with 8 layers, in turns:

| | bare TCP | before (d407b5e's engine) | after (d8a8b20) |
|---|---|---|---|
| capped at 1 Gbit/s | 119 MB/s | 16.43, 16.55, 16.52 s; 81% of the link | 13.72, 13.62, 13.41 s; **85%** |
| uncapped, where the link competes for the cores | 400 MB/s | 5.99 s; 66% | 5.03 s; 68% |

The share is of the whole epoch's time. Most of the gain is the packing's. The 68% above was on 16 machines of 2
cores, which were not tried again.

## Packing partial sums

A sum of k terms needs 26 + log2 k bits, and most have one or two. Packing them (20db065) cut the stand-in's exchanges
from 33.5 to 27.8 GB an epoch, or 17%. The width follows from the graph, so the planner still knows the bytes.

Packing and unpacking take about as much processor time as the smaller copies save, so on one host it is level. On a
slow link it is the larger part of the gain. Skipping ReLU's zeros might save a third of the forward pass's bytes
again, but plans could then no longer promise their traffic.

## BBR's timers outlive it

Links within a host changed to Reno once they were established ([wire](wire.md)). A profile with call stacks still
showed `tcp_write_xmit` arming timers, which is dear in a virtual machine. Connections now start with Reno, and
those that leave the host change back (254d207). Kernel time fell from 24-26 core-seconds an epoch to 19-23, and
the function that the timers showed in from 3.2-3.9 to about 1.
