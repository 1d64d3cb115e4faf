# Changing the plan while a run trains

**Decision.** `stratum train` fits the cost model to what its nodes report, plans again on a thread, and moves at a saved
epoch if that repays. A slow machine gets a smaller partition. Cores and disks are timed as they work; links are
probed, but only when the epochs have slowed. A new plan is tried on later epochs before the run moves to it, and a move that fails is undone.

Eleven virtual machines of 4 cores trained GCNII, 256 wide, on a generated graph a quarter of the stand-in's size. Each row is
one run, in seconds an epoch. The rows are in the order of the builds, and each led to one of the changes below.

| what was slowed | healthy | until the move | after it | over healthy |
|---|---|---|---|---|
| one machine's cores, to 41%, by busy loops; 16 layers | 7.3 to 9.3, mean 8.1 | 10.9, 11.9 | 7.7, 7.9, 7.4 | **0.95** |
| one link, from 1 Gbit/s to half; 8 layers | 8.0 | 14.2, 15.0, 14.5, 14.3 | 9.6 to 10.0 | 1.24 |
| one link, from 1.2 Gbit/s to half, on a crowded network | 5.8 to 7.6 | 11.9 | 7.8 to 10.7 | 1.4 |
| **one link, from 500 Mbit/s to half, on a crowded network**; 3 layers | 5.4 to 6.5, mean 6.0 | 10.4, 10.1 | 6.4, 7.1, 6.8, 6.7 | **1.13** |
| **one machine's cores, to 50%; 8 layers, with trials** | 2.6 to 3.6, mean 3.1 | 3.3, 3.9, 4.4 | 3.2, 3.5, 3.3 | **1.07** |
| **one link, from 1 Gbit/s to half; 6 layers, with trials** | 3.9 to 4.9, mean 4.4 | 4.8, 7.7, 9.7 | 4.7, 4.6, 4.8 | **1.07** |

The moves took 1 to 5 s from the event to `resumed`, and lost the young epoch under way. Epoch 22 of the second and third rows
had the same hash, on different plans. In the last two rows the slowdown began within the first epoch listed, and the runs made no other move. The first
epoch after a move is not listed for the cores: with the move, it took 6.1 s. Going back, and the larger gain that another grid needs, were tested only on imaginary machines.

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

At df9e758 a review needed two windows of epochs that agreed, and a move a gain of 10% on those same windows. Three of four runs on real machines then moved
before anything was slowed. A plan chosen for some epochs fits their noise too, and a slow spell on a shared host is often over in seconds. So now:

- The search uses the first window, and its winner is *tried* on later ones. That also hides the search behind an epoch, so the move comes at a save.
- The run moves once staying has cost what the move will, as one rents skis. So moves cannot cost more than the slowness did. Alone, that rule took five slow epochs
  of 4.7 s to meet a machine at 42% of its speed. So a gain of a sixth is taken at once, until the run has moved twice.
- Each later move triples both the trial's length and that cost. With the cost alone tripled, two unlucky epochs in a row still moved a simulated run.
- Small lasting differences are found by reviews after 4, 16 and 64 windows, whose means are surer.

In the tests, 100 epochs with 15% of noise and a burst on one machine in twenty cause no move. A machine that halves and recovers every 2 to 13 epochs causes at most
five in 200. On real machines with nothing slowed by us, one run of 36 epochs moved once, after four epochs in which the host took half of two machines' time. Another
moved after its third epoch, to undo a size that its first probe had got wrong, and went from 3.5 s to 3.0.

**Wrong guess: probing the links is nearly free.** Each probe cost an epoch of 2 s another 1 to 2 s. That looked like a change, which called for a probe. They are
now probed only after a slowdown or in an old plan, and the window that a probe falls into is excused its length.

**Wrong guess: a trial is proof.** It is the model that says what the rival would have taken, and on the stand-in job it was [far off](time.md#wrong-guesses). So another grid
must now promise 20%, and a run goes back if its first two windows after a move are both a tenth slower than those before.

## Taking a machine back

A returning machine used to wait 2 s times the run's patience, which tripled with every move of any kind, and each stall began the wait again. After five
moves that was 162 s. It now waits by its own record, 32 s at most, and a review that leaves it out is repeated. One that was given up while it could still be heard, as
for a bad disk, is not taken back until four times its stall has passed, then sixteen times, and so on.

## Few tiles move

With as many partitions as before, the new split starts from the old one and moves single tiles, and every machine keeps
its partition. In the tests under a quarter of the tiles change hands. That also keeps the measurement true: what was
slow about a machine may really have been its partition.

## Still open

- Layers are not shared out by speed. Where a partition's stages are on different machines, it is sized by the slowest.
- A single probe of the links often finds one slow that is not, and that machine then started with a small partition. It is [now confirmed](slow-machines-and-growing.md).
- Emulated machines have no links to measure, and a probe over loopback is skipped.
- The time left expects bytes to fall with the power 0.06 of the step. Five jobs had powers from 0.11 to below zero, and no early epoch told which. After two epochs it was
  4% and 16% short in two runs on real machines, whose bytes had already fallen and whose single epochs differed by a sixth. The aim of 10% is not met there.
