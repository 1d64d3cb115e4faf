# 1,000 nodes pay by the packet

**Decision: a round of an exchange has enough rows to be worth its packets, agents read from etcd only what a write may have changed, and a machine's
stages connect one after another.** After [the rewrite](pauses.md#1000-nodes), an epoch at 1,000 nodes took twice as long or more, and each start raised a false stall.

The job is GCNII 25 x 64 on the stand-in at 51,000 vertices, as 50 x 20 on 50 machines of one core. All rows are from the same machines, within 20 minutes, and have the
same hashes. Their network passes through tunnels that use those cores. The first epoch is left out, as it includes connecting.

| build | seconds an epoch | packets a machine sends in one | etcd's share of the busiest machine | false stall at the start |
|---|---|---|---|---|
| 7221172, before the rewrite, with no TLS | 10.3 to 12.1, in two runs | 50,000 | 13% | none |
| after it | 34.0, 24.4 | 60,000 | 27% | 8.7 s |
| larger rounds, and three first dials at a time (327ecdf) | 21.5, 16.9 | 41,000 | 26% | 6.7 s |
| the same without TLS | 18.3, 17.4 | | | 2.7 s |
| and agents survey etcd less often | 12.5 to 16.6 | 38,000 | 21% | 3.6 s |
| **and read only after a write; stages connect in turn** (ad63e1b) | **11.8 to 12.9** | 35,000 | 18% | **none** |

The last step also halved the rate of etcd's own heartbeats. **An epoch is still about 13% longer than at 7221172,** and the first takes 17 s against 11.

## What it was

We first counted on one host, with 3 layers as 50 x 3 and no TLS. These are all processes' TCP segments in an epoch.

| | segments | with data | times that a node's main thread ran |
|---|---|---|---|
| 7221172 | 252,000 | 137,000 | 5,300 |
| after the rewrite | 302,000 | 158,000 | 10,600 |
| with larger rounds | 197,000 | 104,000 | 8,900 |

**Frames were tiny, before and after.** Rounds were sized to give a small graph many of them, whatever the number of partitions. Here a round was one tile, and its frames held a few
kilobytes. Each costs a packet and an acknowledgement. A round now has 4,096 entries for each partition, where a partition has that many. Large graphs had such rounds already.

But a fifth more packets could not explain twice the time. **Wrong guess: all machines were alike.** On real machines an ordinary one was idle for 59% of the time. One that ran a member of
etcd was idle for 2%, and every exchange waits for the slowest machine. Each of 51 processes asked etcd for the leader twice a second, and nearly as often for
everyone's registration and for its members. Each such reading takes a round of messages among the members. The answer to a lease's renewal carries etcd's revision, so now the leader and the registrations are
read only when that has changed. The members are read every 3 s at this size.

Two connections a link, TLS and the extra all-to-all for wanted columns were suspects too. TLS made no clear difference, and the other two are still there.

## The start

A machine has 980 links, and so 1,960 handshakes. The busiest took about 9 s over them, and whoever came last in its queue took it for cut off.

**Limiting each node to three dials at a time did not help,** because 980 nodes on other machines still called the one slow machine at their own pace. Now a node dials its replicas only
once the stage before it on its machine has connected to all of its own. So the slowest machine sets the pace for everyone, and has one stage's handshakes to answer at a time. It needs no message, as the link
between the two stages is the signal, and a link that has not been dialled owes no sign of life. Counting a slow handshake as a sign of life would only have moved the threshold, and was not built.

## The ten seconds

With the last build, each fault was dealt once.

| fault | `stalled` after | `resumed` after it ended |
|---|---|---|
| a machine is frozen for 12 s | 4.9 s | 0.5 s |
| so is the busiest, with its member of etcd | 4.6 s | 0.7 s |
| a node is frozen for 12 s | 4.9 s | 0.1 s |
| a node is killed | within 1.1 s | 11.7 s |
