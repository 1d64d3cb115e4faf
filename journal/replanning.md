# Changing the plan while a run trains

**Decision.** `stratum train` fits the cost model to what its nodes report, plans again on a thread, and moves at a saved
epoch if that repays. A slow machine gets a smaller partition. Cores and disks are timed as they work; links are
probed, but only when the epochs say that something has changed.

Eleven virtual machines of 4 cores trained GCNII, 256 wide, on a generated graph a quarter of the stand-in's size. Each row is
one run, in seconds an epoch. The rows are in the order of the builds, and each led to one of the changes below.

| what was slowed | healthy | until the move | after it | over healthy |
|---|---|---|---|---|
| one machine's cores, to 41%, by busy loops; 16 layers | 7.3 to 9.3, mean 8.1 | 10.9, 11.9 | 7.7, 7.9, 7.4 | **0.95** |
| one link, from 1 Gbit/s to half; 8 layers | 8.0 | 14.2, 15.0, 14.5, 14.3 | 9.6 to 10.0 | 1.24 |
| one link, from 1.2 Gbit/s to half, on a crowded network | 5.8 to 7.6 | 11.9 | 7.8 to 10.7 | 1.4 |
| **one link, from 500 Mbit/s to half, on a crowded network**; 3 layers | 5.4 to 6.5, mean 6.0 | 10.4, 10.1 | 6.4, 7.1, 6.8, 6.7 | **1.13** |

The moves took 1 to 5 s from the event to `resumed`, and lost the young epoch under way. Epoch 22 of the second and third rows
had the same hash, on different plans. Changes since the last row were tested only on imaginary machines and on one host.

## The problem

One slow machine set everybody's pace, since every exchange waits for its last partition. The first plan rested on a
probe of a few hundredths of a second, and was never looked at again. A run that shrank after a long cut stayed small,
dropped all its pins, and told nobody.

## What can be told from an epoch

Each node reports its seconds of work, of waiting for peers, and of waiting for its disk. Work over the model's
expectation for that very partition is a machine's speed, whatever the others do. The disk is the same.

A link is different. When one of eleven was halved, all eleven waited 12.2 to 13.0 s of a 14.5 s epoch, and nothing
in their figures pointed at the slow one. We considered three ways to find it.

| way | why not, or why |
|---|---|
| blame the peer that is waited for most | It gives the slowest link's rate and only a lower bound for the rest. It blames whoever has the most bytes when all are alike, and never sees a recovery. Not built. |
| the kernel's busy time for each connection | It works as a signal, but healthy connections have empty queues while they wait for the slow one, so the ratio is exaggerated. Not built. |
| **probe all links for 1.4 s, and read the interfaces' counters** | The counters include the training's own bytes, so the probe need not wait for a pause. It found the halved link at 55% of the others. |

The links' common level is whatever makes the model give the measured epoch, up to what the probe found.

## Wrong guesses

**Links can be fitted from any epoch.** With one machine's cores taken, the model already explained the whole epoch, so the
fit raised the links' rate from 439 to 1,052 MB/s. The next plan then gave the fastest machine 1.43 times the mean, and promised
4.7 s where it took 7.4. Two more moves followed, each for a gain of 14% that never came. An epoch in which the busiest machine
hardly waits now says nothing about links, and their rate is taken from the last epoch that did wait.

**The shorter of computing and sending hides behind the longer.** We took 80% of it to hide. That holds when one is much
longer. On uncapped links a machine computed for 4.2 s and waited for 3.0 s, with half of its cores' time idle. The two are now
joined by a norm of 1.6, so equal parts take 1.54 times either. That also makes cores matter less when partitions are sized.

**Size in proportion to speed.** The halved link was given 0.535 of the mean, and was still the bottleneck: 1.24 times the
healthy epoch. A small partition sends more for each vertex, and the probe was 10% too kind. The errors are lopsided. Too
large a share holds everybody up, while too small a one is spread over ten others. So a lone slow machine's share is now
its speed to the power 1.5, and the power falls to 1.1 when half of the machines are slow.

**The probe need give only proportions.** In the third row a review had begun for mere noise, and its probe ran just after the
link was halved. To make a half link explain a healthy epoch, the fit doubled every link, and the slow one kept 0.59 of the mean.
The fit now starts from the probed rates and may exceed them by a tenth at most, and it is told the bytes that were really sent.
A slow link that no epoch has shown yet moves nothing.

**Every move should make the next one harder.** The first move of a run is often only the correction of its first guess.
When that had doubled the patience, a halved link took four slow epochs to be acted on. The first move is now free, and
each later one triples the patience.

## Why it does not flap

A review needs two windows of epochs that agree within 25%, and takes each machine at the better of its two. A move needs
a gain of 10%, which the rest of the run must repay twice. Windows triple with each move and shrink only when a plan has
lasted 32 of them. In the tests a machine that halves and recovers every 2 to 13 epochs causes at most five moves in 200
epochs. A machine that was given up while it could still be heard, as for a bad disk, is not taken back until four times
its stall has passed, then sixteen times, and so on.

## Few tiles move

With as many partitions as before, the new split starts from the old one and moves single tiles, and every machine keeps
its partition. In the tests under a quarter of the tiles change hands. That also keeps the measurement true: what was
slow about a machine may really have been its partition.

## Still open

- A plan that turns out slower than the one before is left only if the fitted model finds a better one. The run does not
  remember what the old plan took.
- Layers are not shared out by speed. Where a partition's stages are on different machines, it is sized by the slowest.
- On shared virtual machines, speeds differ and drift by themselves. Three of the four runs moved once before anything was
  slowed. One of those moves corrected a first plan of 1 x 4 on a single machine, and took the epoch from 9.5 s to 7.5.
- Tiles of earlier plans stay on a machine's disk, and a new plan does not count them.
- Emulated machines have no links to measure, and a probe over loopback is skipped.
- The time left assumes the present pace. Exchanges shrink over the first steps, so a run that waits for links
  finishes sooner than it first says.
