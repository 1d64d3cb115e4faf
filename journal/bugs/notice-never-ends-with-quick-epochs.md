# With quick epochs and no spare, a notice ran to its end

**Found by** the fourth record of clients' requests, 3 times of 3. f70ca5ab hands over in 2 to 6 s.

**How it showed.** One of four machines got SIGTERM, with epochs of about 50 ms. It stayed for all 25 s, and said that it could not hand all over, though every kept epoch was on two or three machines that stayed. No epoch was lost.
With epochs of 0.6 s, or with three machines, it left in time.

**Cause.** The leaver's nodes train on, so it has local shards of each new epoch. It was let go only after a whole heartbeat in which none of those epochs was being copied, and each gets a third copy as soon as it is no longer the latest.

**Fix.** A copy that is under way holds a leaver's local shards back only while the machines that stay fall short of what a commit demands: enough copies, far enough apart, and a third holder, if only as local shards.
Both now ask `is_safe_with` in `coordinator/placement.rs`. An epoch that is committed after the notice meets that from the start.

Passing over all epochs that were saved after the notice was weighed. Each new coordinator would have to learn when that was, and it would not see a third holder that has since been lost.

**Cost.** None. For the leaver's whole copies, every copy is waited for as before.

**Tests.** Two in `crates/protocol/src/coordinator/notices.rs`, of which the second holds that a leaver does wait if its own shards are the third holder.
`test_one_of_four_leaves_though_quick_epochs_are_always_getting_a_third_copy` in `tests/test_notices.py` was seen to fail before. The simulation never showed the bug: its leavers went after 2.7 to 7.8 s with epochs of 10 to 100 ms.
