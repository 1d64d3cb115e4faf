# A run paused in silence after a crowded link had cleared

**Found by** the soak, at seed 5010001: nothing was saved for 15.2 s, 10.2 s of them on a clear link, and no stall was told ([promise-checks.md](../promise-checks.md)).

**How it showed again.** The soak's job was dealt only that fault, on one machine at 6 or 12 Mbit/s, at a load of 90 to 175. `ss -ti` was read each second after the cap had gone.
One connection from an agent's port was still paced at 124 kbit/s eight seconds later. It had 100 kB to send, a round trip of milliseconds, and a pacing gain of exactly 1 throughout.

**Cause.** After two intervals with heavy losses and the same rate, BBR takes a link to be policed. It holds that rate for 48 round trips and does not probe (`bbr_lt_bw_sampling` in Linux's `tcp_bbr.c`).
At such a pace a round trip is the time of two packets, so the slower the rate, the longer it lasts. Bytes keep coming, so work moves and nothing is silent.
A fetch does dial again when its answer trickles, but only once, and under a cap that is too early.

**Fix.** Twice a second, a connection in use compares the time between its packets with its round trip. If that time is over 10 ms and over two round trips, no queue explains it,
and the connection starts its congestion control afresh (`wire/src/pacing.rs`). Reno and CUBIC never pace so slowly. The site's choice stays.

| seconds from the cap's end to the next epoch | faults | worst of each run |
|---|---|---|
| before (seeds 5010001, 5030002, 5030003) | 64 | 9.1, 2.3, 4.5 |
| after (the same) | 65 | 2.2, 3.5, 2.6 |

Medians were 0.6 to 0.9 s in all six, and none told a false stall. In the second run before the fix, `verify` on the capped machine once refused to answer, as it could not read another. That broke the audit's check that a healthy run answers, and was not followed up.

**Cost.** One system call each half second on a connection in use. Behind a true policer of under 100 packets a second, a connection keeps probing, as CUBIC does.
etcd's and the buckets' connections are not covered.

**Test.** `crates/wire/tests/pacing.rs`. Its links needed 7.1 to 7.3 s in 12 runs before, and 0.7 to 1.0 s in 24 after.
