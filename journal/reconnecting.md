# Links that outlast a cut

**Decision: after two seconds of silence a sender dials a new connection, and resumes its stream from the last acknowledged
byte.** Keeping the old connection alive was simpler, and no setting of it met the promise that a cut costs its own length
and at most 3 s.

The table gives the seconds from a cut's healing until data moved again. The cuts were made with nftables on loopback, on
Linux 7.3. A *full* connection is one whose receiver had stopped reading just before the cut, as a node does while it computes.

| cut of | 7 s | 14 s | 30 s | 60 s |
|---|---|---|---|---|
| the same connection, which is all that a kernel before 6.15 offers | 6.3 | 12.5 | 23.0 | 46.2 |
| the same, retrying every second (`TCP_RTO_MAX_MS`) | 0.6 | broke | broke | broke |
| and with a `TCP_USER_TIMEOUT` of an hour | 0.6 | 0.8 | 0.1 | 0.8 |
| the same, but full | 0.9 | 0.0 | **broke** | **broke** |
| **a new connection** | 0.8 | 0.7 | 1.0 | 0.6 |

The first four rows are bare sockets in a script. The second is what nodes did before 93f14e1. **Wrong guess: the user timeout
lifts the kernel's limit.** It does not for probes of a closed window, which still end a connection after 15 tries.

A new connection needs no option of a recent kernel, so there is one path and every test takes it. Over 48 cuts of 0.4 to 60 s
data moved again after 0.8 s in the median, and 1.6 s at worst. One cut of 1,000 s, on 93f14e1, cost 0.6 s.

On four real machines, four jobs met cuts of 7 and 60 s in what one machine sent. All eight stalls were reported within 4.9 s of the cut, and
ended within 1.2 s of its healing. No node was restarted, and on the machine that we looked at all eight were still in their first generation.

## How it works, and what else was considered

Only the design that was kept was built. The others were ruled out on paper.

- **A connection for each direction.** Frames are read straight into place by whichever thread wants them, so a heartbeat
  on a two-way connection would wait behind data that nobody is reading yet. On a one-way connection the way back is free. The
  sender also owns the connection, so two ends never dial to replace the same one. It costs twice the sockets.
- **A heartbeat says how far the receiver has read,** or that unread data waits. It counts as a sign of life only if nothing is
  missing or the offset has moved. So a path that drops only large packets is silent too. Before, `TCP_INFO`'s counters, a
  tripwire and a state machine for congestion approximated that.
- **The kernel's acknowledgements say what may be forgotten** (`SIOCOUTQ`). What the other kernel has acknowledged can be
  read from the old socket even after a reset, so the receiver reads that up to the new one's first byte. Acknowledgements of our own
  would have had to cover the receiver's socket buffer too, which is tens of megabytes.
- **Only what is unacknowledged when a write returns is copied.** On loopback that is little, and between machines it is nearly
  everything. The copy is bounded by a *window*, which the budget counts. [link-speed.md](link-speed.md) has its size and cost.

A TCP proxy between nodes acknowledges bytes that it may then lose. The receiver finds the gap, and the generation ends.

A TLS record whose length was damaged used to need a rule of its own, or both ends waited for ever. Now the receiver's offset
stands still, the sender dials again, and the last record is sent anew.

## What went wrong on the way

- **Old heartbeats arrived first.** After a cut the two directions of the old connection recover at different times. A heartbeat
  from before the cut then looked like progress, and put off the next dial by 2 s: one cut of 3.2 s cost 2.8 s more. A connection
  that has fallen silent is now replaced whatever it does next (7359512).
- **200 nodes on 6 cores never finished connecting.** A starved peer did not accept a new connection within 2 s, so its sender dialled
  another, which starved the peer further. A connection that is not yet accepted is now timed by the kernel, which can tell a busy peer
  from a cut, and heartbeats go out between handshakes (3cf8af1). The handshakes were also far too dear ([tls.md](tls.md)).

## Idle links rest

With 980 links to a machine, [their heartbeats left no room for data](pauses.md#1000-nodes). So only one link between two machines has them all
the time. A firewall on one of the others shows once that link has something to deliver.

## The brake is gone

[crowded-links.md](crowded-links.md) describes a brake that slowed links below TCP's own minimum, and a change from BBR to Reno in
trouble. Both existed because a false stall threw an epoch away. The same trial was run without them: four jobs on four real machines,
whose packets hold 60 kB.

| each machine capped at | seconds | stalls | generations lost | epochs saved | after the cap |
|---|---|---|---|---|---|
| 100 Mbit/s | 237 | 0 | 0 | 191 | |
| 25 Mbit/s, about a hundredth of its speed | 51 | 3 to 5 in each job | 0 | 7 | all four resumed within about 2 s |

Seven epochs of these jobs are about what 25 Mbit/s carries in that time, so the stalls cost nothing that we could see. They are
still a loss against the brake, which had about one in 36 such spells. Most name etcd, whose packets the nodes crowd out. A spell
that outlasts `replace_after_seconds` could end a generation; this trial had it at 200 s. In the audit's namespaces,
ten spells of 6 to 25 Mbit/s raised no stall, eight of them under the earlier control plane.

Two socket options remain. Reno on loopback is from [wire.md](wire.md), and the limit on unsent bytes from [all-to-all.md](all-to-all.md).
Control messages kept `TCP_RTO_MAX_MS` for a while, but their senders dial again anyway, and older kernels lack it. Without it, 94 cuts of 0.8 to 4 s in
the audit's job `pair` were followed by a saved epoch within 2.8 s, and 0.9 s as a rule. The first of those two runs also showed a false stall after its restart, for a dead member of the etcd
that had just been retired. What a machine says under another assignment no longer counts against this one's etcd.
