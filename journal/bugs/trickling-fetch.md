# K23: A fetch that trickled held saving up, with no stall told

**How it showed.** After a short cut, TCP sent [one packet a second](../pauses.md#a-fetch-that-trickles). Packets of 60 kB each put the timeout off.

**Cause.** A connection was judged by its silences alone, and not by its pace.

**Fix.** If 256 kB of an answer take over 2 s, it is asked for again on a new connection. That one is waited for at any pace, so a link that is
really slow still serves.

**Tests.** `a_connection_that_sends_one_large_packet_a_second_is_given_up` in `cluster/src/net/query.rs` was expected to fail until then. The test after it
has a link that stays slow. The trickle itself was not reproduced with real TCP.

**Cost.** Below 128 kB/s on one connection, each piece costs 2 s and a handshake more, or what had come of it if the link slows midway.

**Tried again.** With real TCP at 20 kB/s a fetch finishes, about as soon as before the fix. It was [told as a stall](long-work-called-a-stall.md), before the fix too.
