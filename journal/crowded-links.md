# Links that are crowded out, and links after a short cut

The brake and the rules below were removed in 93f14e1, once a stall no longer cost an epoch ([reconnecting.md](reconnecting.md)).

Two faults were left by the rule that gives up a stuck link ([telling](telling.md)). After a short cut in a generation's
first epoch, a link could trickle with no stall told. And where many connections shared a slow network, single ones were
starved for so long that they were taken for cut ([scale](scale.md#how-bad-a-network-may-be)).

I set out to find a better judge, such as a second connection that asks whether the peer is there. But a judge that
rightly says "reachable" still leaves the run waiting, and one that excuses a silent link misses a path that drops only
large packets. Both faults have one cause: after each loss the kernel doubles its wait, and BBR sets its pace by a round
trip that took in the cut. So the links were changed, and the limit of 6 s was not.

Unless said otherwise, figures are from network namespaces on one busy host, with Linux 7.3.

## After a cut

Six bare connections traded 100 kB in rounds over 60 Mbit/s, and were cut for 1.8 to 3.2 s. The time is from the cut
until three more rounds were done.

| option | cuts | worst, s | 10 s or more |
|---|---|---|---|
| BBR, the host's default | 59 | 15.4 | 10 |
| Reno | 64 | 11.5 | 11 |
| BBR, and Reno once held up | 65 | 11.8 | 7 |
| BBR, with a retry every second (`TCP_RTO_MAX_MS`) | 83 | 6.5 | 0 |
| Reno, with a retry every second | 86 | 6.5 | 0 |
| **a retry every second, and Reno once held up** | 87 | 7.2 | 0 |

**Wrong guess: BBR is to blame.** Here it is mostly the wait.

In real runs, cuts of 1.8 to 3.9 s were aimed at a generation's first epoch. On d217050, 20 of 55 ended in a stall. On
e4cf46d 1 of 59 did, and the next epoch was always saved within 6.8 s of the cut. Neither build showed the silence.

I feared that cuts which no longer end in a stall would more often hand over to a second fault, and so be told late. In
some 40 rounds of a cut of 2.4 to 4 s and another fault within a second, d217050 was silent for over 10 s six times, and
5fabc57 once: for 11.3 s, when a disk hung as the cut healed.

## On a crowded network

18 nodes on three machines, so 72 connections to each, with the bottleneck and a queue of 50 ms at the switch. One run of
each, given as epochs saved and stalls. For the first four rows the rule for stuck links was off.

| option | seconds | 12 Mbit/s, 60 kB packets | 6 Mbit/s, 1,500 B packets |
|---|---|---|---|
| as before | 40 | 3, 0 | 1, 2 |
| a retry every second | 40 | 4, 0 | 1, 1 |
| Reno always | 40 | 4, 0 | 2, 0 |
| a retry every second, and Reno once held up | 40 | 4, 0 | 2, 0 |
| d217050 | 150 | 8, 8 | 4, 5 |
| e4cf46d: that last option, and any hold-up of 0.9 s counts as congestion | 150 | 13, 2 | 7, 1 |
| **5fabc57: and no link is given up early while another of the node's flows** | 150 | 17, 0 | 8, 0 |

That is 21 and 10 kB/s a connection. Here d217050 still saved some epochs, where on real machines it saved none.
The stalls of the first two rows were of the coordinator, whose heartbeats the
nodes crowded out: BBR does not yield to loss, and dropped 7,001 packets where Reno dropped 3,256. Reno always would
override the site's choice on healthy networks too, so a link has it only until 20 s after its last trouble.

The kernel counts its tries, so a link that retries so often breaks after some 15 s of a cut, which a generation would not
outlive anyway.

## With large packets

**On real machines that was not enough.** With every machine capped at 25 Mbit/s for 45 s, four jobs raised 10 false stalls.
Packets there hold 60 kB, and TCP never has less than one in flight. So 35 connections offer 2 MB to a queue of 0.4 MB, however
far they back off, and 12% of small packets were lost with the large.

Namespaces show the same if the switch's queue counts packets, since a queue of bytes nearly always has room for a heartbeat.
The same four jobs met the same cap behind a queue of 16, on a very busy host. Each figure is the false stalls of one spell.

| option | namespaces | real machines | why it was not kept |
|---|---|---|---|
| as before (275209a) | 17, 15 | 10 | |
| heartbeats, copies, probes and etcd retry sooner | 8 | | too little; the rows below include it, or most of it |
| a *brake*, once a link has been held up | 11, 10 | | the links that crowd others out are never held up |
| a brake on heavy loss, eased as packets arrive | 3 in nine spells | 1 in three spells, 1 in two | full speed came up to 28 s after the cap; 11 s of silence after a short cut |
| eased by the clock, lifted after 6 s | 1, 1 | 1 in two | would still brake after a cut |
| and only behind a queue of 40 ms (a1068d5) | 3 in seven | 0 | one job saved nothing for 19.9 s after the cap |
| **and not while that queue drains; lifted after 5 s (3cac445)** | 1, 1, 0 | 0, 0, and see [the audit](real-machines.md) | |
| and off BBR meanwhile (1bf271e) | 0, 0, 2 | not run | not shown to be better, so 35e8be3 took it back |

Spells are few and noisy, so only the fall from 16 to about one is sure. Some figures of a row are from builds that differ in a
detail. The causes of the 19.9 s were found by reading, and it was not reproduced. With 3cac445 the worst was 5.2 s.

The brake is `SO_MAX_PACING_RATE`, which can go below one packet a round trip. Two heavy losses within 2 s halve a link's rate,
down to a packet a second. It is never used on loopback, or with packets of 1,500 bytes. A smaller `TCP_MAXSEG` was not tried,
since it must be chosen before a connection opens, and healthy links would pay for it.

- **Wrong guess: the heartbeats only need to retry sooner.** That halved the stalls. No retry gets through a queue that stays full.
- **An idle link was the easiest to take for cut.** It was probed after 3 s, so three lost probes were 6 s of silence. A link
  with large packets, or one that has lost any, is now probed after 1 s, and again at each look while an answer is missing.
- **A braked link once broke with "timed out".** The kernel's 15 s seem to count from the start of a recovery, whatever headway it
  makes. A braked link now has ten minutes while it is sending, and silence still ends it after 6 s.

With 60 kB packets, 36 short cuts in a first epoch were followed by no silence, and 16 real cuts and firewalls were told within
6.5 s (both at or just before a1068d5).

## What is left

- **A crowded network still raises a false stall now and then,** most often in its first ten seconds, before the brake acts. The
  coordinator's lease runs out, or a node's link seems silent or stuck. Nothing gives heartbeats or etcd priority.
- **The brake costs speed where it acts.** At 100 Mbit/s behind a queue of 40, the four jobs saved 24 epochs in 45 s at a1068d5,
  and 30 before it, with one false stall. At 1 Gbit/s on real machines, three earlier brakes saved 162, 130 and 160 in 20 s, against 156.
  The [share of a 1 Gbit/s link](all-to-all.md) and runs of 1,000 nodes were not measured again.
- `TCP_RTO_MAX_MS` came with Linux 6.15. An older kernel gets only the third row of the first table, so there a short
  cut in a first epoch, or on a crowded network, can still be followed by over 10 s of silence.
- With 500 ms of queue at 12 Mbit/s, etcd and the heartbeats starved, with every option of the second table. They did at 4 Mbit/s
  on d217050 too. Neither was tried again.
