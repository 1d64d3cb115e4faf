# F4: Idle connections filled the bundled etcd's ports

**How it showed.** With a hard limit of 2,048 descriptors and 7,000 idle connections to each member, a run went on saving over the connections that it had.
When its coordinator was killed, no successor could reach etcd. The stall was told, and ended when the stranger let go.

**Cause.** etcd gives any caller 10 s for its handshake, and stops accepting clients 150 short of its limit on descriptors. Its port for peers has no bound at all,
and once descriptors have run out it never accepts there again.

**Fix.** `etcd/crowd.go` takes the place of Go's `accept`. A port has room for a quarter of the limit, or 2,048 (512 for peers), of callers that may be strangers: those that the kernel says
have been sent less than any handshake's 4 kB, and are under 11 s old. When it is full the oldest is hung up on, but not within 200 ms of etcd's last word to it.

**A failed attempt.** Looking for such connections five times a second was too late to keep the port for peers alive, and also hit the members' own calls, on which
little is ever sent. A crowd then cost etcd its quorum.

**Rejected.** A door that ends TLS and relays to a Unix socket would take three descriptors for each client, and a socket's file on a disk that may be full.

**Tests.** `test_idle_connections_keep_nobody_from_etcd` and `test_a_coordinator_is_replaced_while_strangers_crowd_all_of_etcds_ports`. Both fail without the fix.

**Cost.** The build sets a variable of Go's standard library, which takes `-checklinkname=0`. In a crowd, a client with credentials that has hardly used its connection may have to call again.

**Tried again.** On the port for peers each byte puts the handshake's 10 s off. So callers that trickled outlived it, passed for members, and piled up without bound.
That port now takes only 32 for members by their age. `test_handshakes_that_trickle_do_not_pile_up_at_etcds_port_for_peers` fails without that.

With room for 4,096 at each port, hellos of 64 kB that never ended took a member to 1.1 GB. With less room it peaks at 280 MB. The test is `test_long_hellos_that_never_end_take_little_of_etcds_memory`.

**A flood of hellos.** 12,000 callers who each sent a whole hello, and called again when hung up on, kept three members too busy to answer, since a hello looked the same whoever sent it.
`etcd/door.go` replaces all of the above. The 32 random bytes of the run's own hellos are now a *knock*: 16 random bytes and their HMAC. The door peeks at them before etcd sees the
connection, and lets a knock in at once, but not twice. Others come in at 50 a second, the latest first, and 256 may stay. Silent callers wait outside, as at Stratum's own ports.

Bytes ahead of the hello would have broken any other etcd in `STRATUM_ETCD`, and members of an earlier version. A secret server name would have had to be in the certificates.

`tests/test_floods.py` shows that machines and members knock, that an answer gives no knock away, and that a run replaces its coordinator and a member in a flood at all of its ports, Stratum's own too.
That last test's flood is too small to fail without the fix. With 12,000 callers on a host under heavy load, once each: before, the run stalled at once, and saved nothing in the 30 s after its
coordinator was killed. Now it met six times 280,000 hellos in 45 s, stalled only for the kill, and had 100 more epochs 21 s later. A member took 53 MB.

`test_strangers_who_say_hello_keep_nobody_from_etcd` now passes. **The cost:** members get their knock into Go's hello by knowing which function asks for random bytes. If Go renames that, they
are only guests, and `test_machines_and_members_knock` fails. A flood that overflows the kernel's backlog still costs a caller a second for each lost packet.

**Tried again.** 1,000 callers who knock at once are all answered, and so is `curl`. But if they took half a second between connecting and their hello, as on an overloaded host, the door hung up
on all but 256, where there had been room for 2,048. The silent have that room again. `test_etcd_waits_for_a_crowd_of_machines_that_are_slow_to_knock` fails without it.

**Still open.** The door forgets its knocks after 65,536, and Stratum's own ports remember 1,024. So an eavesdropper who has recorded more can replay them without end.
`wire/src/listener.rs` has a test that is expected to fail. etcd's door has none of its own.

*No fix is possible that judges a caller by its first bytes, has bounded memory, and refuses no true call.* Take n knocks that were made at once. The network may have delivered any subset of them so far.
A port must turn away just those, since the others may yet come from their true callers. So it needs 2^n states, or n bits, and n has no bound. Clocks only choose which true calls are refused.

*A failed attempt* made the nonce the caller's time, and had a port refuse whatever is no later than the latest knock that it has forgotten. That needs no agreement with the port's own clock, and the test passed.
But with one caller in 128 only 100 ms ahead, 2,952 of a burst of 4,000 true calls were refused. So was a knock that 4,000 others had overtaken, with no skew at all.

*Not built:*

- A counter for each caller moves the bound from calls to callers. Calls overtake each other, so each one under way needs its own, and a large run has more of those than a port can remember.
- A challenge from the port takes a round trip, during which a replay holds a place as it does now. A cookie, with which the caller must call again, holds none, and is what would mend Stratum's own ports.
  It puts a second connection into calls that work today, such as those to a port that has just thawed, and etcd's clients have nowhere to receive one.
- Letting old knocks in last, and not refusing them, helps only callers whose clocks are right, and in a burst the port must still hang up on the others to reach those.

Whoever can record calls also sees their sequence numbers, and can reset connections with no knock at all. So a fix would not keep such a person from holding a run up.
