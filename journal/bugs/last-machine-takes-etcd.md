# The last machine to be shut down takes etcd with it

**It stays open.** A fix was built and undone, and no safe one can exist.

**Found by** the testing of the fix for [two notices](notices-take-the-quorum.md).

**How it shows.** Machines a, b and c get SIGTERM one after another, and c comes back with an empty disk. The run stalls until `--new-etcd`, and says so. At f70ca5ab, a and b had a quorum.

**Cause.** The last machine must be a quorum by itself while it stays, so etcd has shrunk to it.

**The attempt** is commit 318cd9e3. An agent that last knew fewer than three voters, and could not reach etcd, asked them. If one had no member's files, no machine reached etcd, and the silent were too few to train, it founded a new etcd.
The case then passed. But the testing of that fix made both sides save, in two ways:

- d, e and f joined c after a and b had left, and trained on. a, b and an empty c were then started out of their reach. They trained from the old epoch, and `status` went from 151 back to 16.
- A leaver removes its member's files, so another took it for a voter that had lost its disk. That could have been mended.

**Why the first cannot be.** The run must go on when newcomers join c alone, and only c's disk can then record that they have. Once that is empty, a, b and c have exactly what they would have after a plain shutdown.
Whatever lets them train in that case lets them train beside d, e and f. Only a person knows which it is, and says so with `--new-etcd`.

| design | two notices, then newcomers | a shutdown in turn, and the last disk is lost |
|---|---|---|
| never shrink (f70ca5ab) | stalls until `--new-etcd`, and a third notice loses every epoch | goes on |
| shrink, and found anew unasked | goes on | goes on, but both sides may save |
| **shrink** | **goes on** | **stalls until `--new-etcd`** |

**Test.** `two_of_three_machines_that_were_shut_down_in_turn_have_a_quorum_without_the_last` in `crates/protocol/src/etcd_members.rs` is expected to fail.
So is `test_machines_that_were_shut_down_in_turn_go_on_though_the_last_has_lost_its_disk` in `tests/test_keeping.py`, on the real programs. It also holds that the stall names `--new-etcd`, and that the run goes on with it.
