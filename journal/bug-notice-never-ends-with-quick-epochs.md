# With quick epochs and no spare, a notice ran to its end (open)

**Found by** the fourth record of clients' requests, 3 times of 3. f70ca5ab hands over in 2 to 6 s.

**How it shows.** One of four machines got SIGTERM, with epochs of about 50 ms. It stayed for all 25 s, and said that it could not hand all over, though every kept epoch was on two or three machines that stayed. No epoch was lost.
With epochs of 0.6 s, or with three machines, it leaves in time.

**Cause,** by reading. The leaver's nodes train on, so it has local shards of each new epoch. It is let go only after a whole heartbeat in which none of those epochs is being copied, and each now gets a third copy among those that stay.

**Why it stays.** No fix was tried, as there was no time left to test a change to when machines may leave. Not waiting for the third copies of epochs that were saved after the notice should cure it.
The simulation does not show it: its leavers went after 2.7 to 7.8 s with epochs of 10 to 100 ms.

**Test.** `a_leaver_does_not_wait_for_the_third_copy_of_every_new_epoch` in `crates/protocol/src/coordinator/notices.rs` is expected to fail.
