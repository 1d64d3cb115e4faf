# Telling a stall in time, and naming its victims

*The watchers described here have given way to one rule. See [pauses.md](pauses.md).*

## One clock

In the simulation (seed 48690 on 69d1ef6) a disk hung, its agent and the coordinator's machine died 5.5 s later, and the
stall was told after 11.2 s. The submitter watched a disk only while its machine was heard, so the second fault handed
the matter to a watcher that began its count afresh. The checker restarted its clock too, and passed it.

| option | why, or why not |
|---|---|
| Shorter timeouts | Two of 5 s would fit, but not three, and a busy host would stall for nothing. |
| A stall whenever no epoch comes for 10 s | An epoch may take minutes. |
| One clock at the submitter, which only signs of life move | Taken (6d4151e). No watcher that can fail stands between a fault and the word. |

The checker now has one clock for the whole run, from the first fault until nothing is wrong. My first version failed it
in 5 schedules of 30,000. In four, a disk that had hung came back just as another fault began, so the end of any lapse
now counts only when later signs confirm it. In the fifth, a `resumed` that only marked a restart reset the clock.

One chain is left on purpose. Two disks that each stand still for 5 s, one after the other, are just what slow disks look
like where there is no odometer, and a false stall costs an epoch.

On real machines the first version said that a disk hung when its machine woke from a pause, before the disk could show
a sign. Now that word needs 6 s of stillness while the machine is heard.

Longer runs of the checker found four more ways to be late or to miss a name, all fixed: a restart that no stall
announced, a paused coordinator that vouched for a dead machine, one that was cut off and never heard of a restart, and
a lapse that the coordinator's back-dated word split in two.

On de53155, 8 of 200,000 schedules still failed the checker. It was not loosened, and all eight pass now.

| seeds | what happens |
|---|---|
| 52187, 78008, 132072, 143930, 183788 | One disk hangs and comes back by itself, just as another hangs. |
| 97877, 127428 | A cut of about 3 s heals, just as a disk hangs. |
| 126862 | A coordinator woke from a freeze of 24 s just before its agent, which would have ended it. Its clock skips pauses, so it missed nobody, and asked to commit a finished epoch while another machine was down. Nothing was saved, but only because its etcd was gone too. Fixed in b7440ff: after a pause of 6 s a coordinator ends by itself. |

## A disk that takes over from a short fault

The first seven of those seeds end in a hung disk. The difficulty is that slow disks lapse in turn too, and the same
checker fails any stall that slowness raises.

| option | why, or why not |
|---|---|
| Tell a hung disk sooner | Not built. A slow disk without an odometer goes over 7 s between signs in the simulation. |
| Bound the time with no epoch after any sign of a fault | Not built. One missed heartbeat in an epoch of minutes would be a stall. |
| Add up all lapses that overlap, if one is surely a fault | 13348cd. It passed the seven and 20,000 more, and was wrong: with slow disks the chain never ends, so one missed heartbeat told a stall that never resumed. That was found by reading: the simulation's slowness has no missed heartbeats. |
| Add up two, if one is surely a fault | 73f8665. With 16 staggered disks that each give a sign every 5 s there is always such a pair, and real disks that blocked for 3 to 5 s at a time raised a false stall. |
| The same, but a disk that lapses back to back is slow | Taken (60d4110). Later lapses do not prolong the stall either. |

"Surely a fault" is a missed heartbeat, or a lapse on a device that counts its writes. Two disks without such a count,
hanging in turn, look exactly like two slow ones, and no rule can pass both checks there.

On real processes, a cut of 2.4 to 4 s with a hung disk straight after it had once been told after 11.3 s. I guessed that
the odometer's last sign comes late, and allowed a second for it. 28 such rounds without that second and 30 with it were
all told in time, so the guess is not shown to be right.

**A seed is no longer the same schedule once a message changes.** One new field of the view sent one more letter, which
shifted every later random draw, and the seven passed for no reason. The field now changes only when etcd is founded
afresh, so the seven deal the same faults as before, and fail without the rule. Meanwhile the shifted schedules had found a
silence (seed 52917 on 60d4110): a resumed run waited 6 s for a destroyed spare before it founded etcd, and 6 s again
before it trusted the ledger. A resumed run that is not even loading after 15 s now tells a stall.

With only hangs, short cuts and pauses dealt, 1 schedule of 3,000 failed on b462f68: a pause, 2.6 s of health with no epoch
saved, and a hang made 16 s of silence. [One record of lapses](#one-record-of-lapses) has a rule for that.

## What 500,000 schedules found

On 02765c5, 6 of seeds 0 to 499,999 fail, all by telling late. The last five fail in the same way on 5b6302d, which had been
run only to 200,000. On c947cb6, which takes the two ways out below, only 367621 fails.

| seeds | what happens | the way out |
|---|---|---|
| 173512, 367723, 384048 | Within another stall a node freezes, hidden by its machine's pause or hung disk. `resumed` then restarts every machine's clock. | Restart only those of machines that the stall named. |
| 367621 | A disk with no odometer hangs for 2.5 s, and then another for good. | Found later: a lapse is noted after 2 s, and a hung disk is told after 7.75 s. |
| 447123, 469910 | A new submitter must read old records before it speaks, and both disks that have them hang. | Tell what the agents have found even while the log lags. |

The second had a flaw. If the run had already finished, each such stall was ended at once and told again:
51 pairs of `stalled` and `resumed` in 60 s, with the narrator alone driven twice a second. Since fad554a it skips a finished run.

On real machines, one that was capped at 25 Mbit/s once drew "no word that the disk works", and the run resumed by itself. The
new rule may be the cause, as it takes a missed heartbeat for a fault. The record cannot show which rule spoke.

## One record of lapses

By 275209a three clocks said when a run was overdue: one for each machine, one for all, and one for pairs of lapses. Each
had its own idea of when a lapse begins and ends, and chains fell between them. Since 5ad1cd5 there is one list of lapses,
each with its machine, its span and a weight, and the same question is put to all of it and to each machine's part.

The usual schedules fail too seldom to compare rules, so there are two new measures. Seeds from 2,000,000,000 deal only
short hangs, cuts and pauses. And a model drives the narrator alone for a minute, with six machines whose heartbeats
are lost and sent again as TCP would, and whose disks may block for 2 to 3 s about once a minute. No single gap there
is a stall. `tests/stalls/lossy.rs` is a smaller version of it.

| rule | late, of 6,000 chains | false stalls in 2,000 minutes: 10% loss | 15% | 10%, and disks block |
|---|---|---|---|---|
| The three clocks | 33 | 64 | 646 | 115 |
| Add up only pairs | 21 | not run | not run | not run |
| Also whole chains, if heartbeats were missed for 4.5 s anywhere in them | 9 | 332 | 1,666 | 682 |
| The same, but a late view is not dated back, nor held against the disk | 9 | 18 | 650 | 165 |
| Whole chains only while those heartbeats are still missed | 13 | 19 | 540 | 122 |
| The same, with no slack between two lapses of heartbeats. **Taken.** | see below | 10 | 434 | 112 |

Another change then shifted the schedules. On those, the three clocks are late in 43 and the rule taken in 22, of which
2 are new. The fourth row is the real rival: it is late less often, but stalls more than the old clocks did. It and the
others were trials of a few minutes, and were not committed.

**The third row passed every check that there was:** 40,000 usual schedules, 10,000 of slowness alone, and all of the
narrator's tests of slowness. The simulation's slow network loses nothing, so only the model showed five times the false stalls.

**The plain union of all lapses cannot work,** and was not built. Disks that block for 3 to 5 s in turn must raise no
stall, and their union never ends. Seen from outside they are hung disks that come back. So the chains that are still late
are mostly those: a disk that hangs twice, or three short faults in a row. The checker still fails them.

Two things stayed apart. A resumed run that is slow to load lacks no sign, so it keeps its own 15 s. And the exceptions
(a refuted coordinator, a move of etcd, a finished run) are about whether a stall is true, not when it is due.

On real processes, a cut of 1.5 to 4 s with a hung disk straight after it was told within 9.7 s in 36 rounds on 275209a,
and within 9.0 s in 30 on the new rule. The 11.3 s did not come again on either, so it is not shown to be cured. In 8 minutes of
slow disks, machines, nodes and links there was no stall. The price is that a sync of 6.75 s, where there is no odometer,
is now a stall. It was 7.5 s.

### What the shifted schedules found

Any new message deals every seed anew, so each round's long run is a fresh sample. This one found five older flaws.

| seed | what happens | the way out |
|---|---|---|
| 102214 | One node's loss overflows, so finished epochs get a second to be saved. In that second two replicas disagreed, and **their weights were saved**. | No such second once a flipped bit is found (199c527). |
| 95275 | A node freezes and is ended before a new submitter has heard any coordinator. | Name lost processes then, too (2996e62). |
| 1000023937 | The submitter was cut off, and heard of the next generation before it heard of a restart. | Wait up to a second for the other views (5e53497). |
| 288472 | One disk hangs, so only the other has an unsaved epoch's record. It rots there in a blackout, and the log skips that epoch. | Not fixed. |
| 1000025130 | A disk hangs on a machine that only the coordinator hears, which vouches for it. Then a cut takes over. | Not fixed. Reports would have to carry the disk's signs. |

### A million schedules

On 35e8be3, 5 of seeds 0 to 999,999 fail, and none is fixed. The old clocks fail 288472, 385674, 565580 and 810692 too.

| seeds | what happens |
|---|---|
| 288472, 385674 | A record rots on the only disk that has it, as above. |
| 565580 | The coordinator's machine is wiped and back in 1.3 s. Its view is slow, and comes after `resumed`, so its node is never named. |
| 810692 | A disk hangs for 3 s, and again straight away. Its node is not named within 10 s of the first. |
| 926261 | **The old clocks told this one in time.** Cuts end, a pause of 1.6 s leaves no lapse, and then a machine loses power. |

A second of slack after a grave lapse is aimed at chains like the last. I had tried it: it told 2 more of the 6,000 chains
in time, and raised the false stalls at 15% loss from 434 to 685, above the old clocks. So it is not in.

## Machines that come back, or hear only some of the others

| what was told | why | fix |
|---|---|---|
| Two healthy machines are unreachable | A plan for one machine has two slots, for the copies. Cut off, one was half of them, founded its own etcd, and came back with the higher charter. | Too few to hold the copies found nothing (b462f68). |
| etcd is unreachable | That was not enough. On its return it heard three machines before a fourth, and took that one's seat for abandoned. | It listens for 6 s first (b1b0ac0). |
| etcd is unreachable | After a split, the two etcds became one just after `resumed`. | A founding with no member lost gets 3 s. |
| Nothing more, and nothing was saved while one link stayed cut | Each end had come to think the other replaced, and its seat abandoned. They founded etcd by turns, every half second. | A seat that was never heard under this charter is not abandoned, since its founder heard it. |
| The other machine is unreachable | The coordinator that had been cut off said so on its return. | Within a stall, that is not told of a machine that was heard all along (543ee96). |
| The run needs the other machine back | The same coordinator, after a cut of over 20 s. | Nor is that, until the coordinator's own machine has been heard for 6 s (5ad1cd5). |

**Two sides could both commit.** A trial of the simulation with long splits showed it: in 9 of 3,000 schedules one side resumed
below an epoch that the other had saved, though none saved wrong weights. We left that at first, and then
[required a quorum](quorum.md).

## One rule for names

A node was frozen, another machine was killed 3.9 s later, and the node was named after 11.6 s. Each watcher showed only
its gravest finding, so the dead machine hid the node. Restarts had been hidden in the same way three times, and had
three patches. Now each view says in which generation each node's process first ran, and the submitter names a node
whose process changes, goes, or is not answered for. The coordinator keeps no such list any more. The simulation holds
every dead, frozen or disk-bound node to being named in 10 s.

## Two silences that no unreachable node explained

The audit found both, once it timed a silence past its fault's healing.

**A link that trickles.** After a cut of 2 to 3 s, a run could go 17 s with no epoch and no stall. With BBR, the first
acknowledgement gives a round trip of seconds and a rate of some 10 kbit/s, and the link trickles while it is never
silent. Six bare TCP connections in a namespace, cut 60 times, were held up for as much as 48 s. So a link also fails
when it has bytes to send, the peer has room, and under 64 kB get through:

| for how long | cuts | longest time with neither headway nor failure |
|---|---|---|
| 6 s | 60 | 10.1 s, as one cut held up two links in turn |
| 3.4 s | 120 | 7.7 s |
| 3.4 s, and only while the kernel waits 2 s or more | 140 | 7.6 s |

I took the last, and believed that a link which is only congested would then fail no sooner than before. That was wrong.
With 224 connections sharing 50 Mbit/s on real machines, it ended every generation, and nothing was saved in 70 s. So
the rule now applies only after a whole epoch in which none of the node's links stuck. The price is that a short cut in
a generation's first epoch could still be followed by a silence, until [links retried every second](crowded-links.md).

**A disk that fills between a copy and its record.** The copy counted, so no other was made, and the record could not be
written, so the epoch was never saved. Such a copy no longer counts. The simulation now fails a run that is silent for
16 s with nothing slowed, which without the fix is 2 schedules in 4,000.

## A spare for a firewalled machine

One failed link does not say which end is at fault. The coordinator counts the ends of all that fail with no epoch saved,
and after the usual wait replaces a machine that is in three of four. If that was the wrong end, the next failure shows
up the right one, and the healthy machine is by then the spare. It stops after two swaps. On real processes, four
firewalls that stayed each had eight more epochs saved within 32 s, of which 20 are the wait.

## A stall that `status` misses

`status` says how the run stands when it is asked, so a stall of 0.2 s can fall between two calls. Holding `stalled` for a
second longer would make it say what is no longer so. That was left: the log has every stall.

## What I got wrong

A machine that lost touch just before a start used to say that it had restarted. My fix for that forgot that an idle
spare never starts nodes either, and ended every generation. The simulation fails a quarter of its schedules on that,
but I had run it before the change and not after.
