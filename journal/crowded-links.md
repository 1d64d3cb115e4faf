# Links that are crowded out, and links after a short cut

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

Only nodes' links retry so often. The kernel counts its tries, so such a link breaks after some 15 s of a cut, which a
generation would not outlive anyway.

## What is left

- `TCP_RTO_MAX_MS` came with Linux 6.15. An older kernel gets only the third row of the first table, so there a short
  cut in a first epoch, or on a crowded network, can still be followed by over 10 s of silence.
- **On real machines it was not enough.** With every machine capped at 25 Mbit/s for 45 s (36e7767, 60 kB packets, four
  jobs, some 35 connections a machine), each job stalled two or three times. Four stalls were for nodes' links, and six
  for heartbeats or the coordinator. All trained again within 3 s of the cap's end. The nodes kept a queue of 130 ms full, so
  the agents' and etcd's connections lost packet after packet. Next to try are a cap on a machine's bytes in flight, and
  a retry every second for the agents too.
- With one machine capped so (02765c5), two of four jobs stalled once, some 25 s in, and one of them by the rule for stuck
  links. A clean epoch arms that rule until the next is saved, so a network that turns slow all at once can cost a stall.
- With 500 ms of queue at 12 Mbit/s, etcd and the heartbeats starved, with every option tried. They did at 4 Mbit/s on
  d217050 too. They share the queue with the nodes, and nothing gives them priority.
