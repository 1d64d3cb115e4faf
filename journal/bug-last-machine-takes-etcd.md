# The last machine to be shut down took etcd with it

**Found by** the testing of the fix for [two notices](bug-notices-take-the-quorum.md).

**How it showed.** Three machines got SIGTERM one after another, and the last came back with an empty disk. The run stalled until `--new-etcd`. At f70ca5ab the other two had a quorum.

**Cause.** The last machine must be a quorum by itself while it stays, so etcd had shrunk to it.

**Fix.** An agent that last knew fewer than three machines to vote, and cannot reach etcd, asks those. If one says that it has no member's files, the agent asks every machine. If none of them reaches etcd, the first such agent issues
the same assignment with a new etcd. The rule of [`--new-etcd`](new-etcd.md) holds: the silent machines must be too few to train, and the new coordinator waits until they are. A command takes up the newest etcd that it hears of.

| design, on paper | why not |
|---|---|
| never shrink | Two notices then take the quorum. |
| the leavers keep their files, and start from them when the last machine is empty | A member that has applied its own removal cannot start again. |
| the empty machine starts an empty member of the same etcd | If others had joined it meanwhile, two etcds have one name, and never merge. |

**What cannot be had.** If the last machine stays silent, the run still needs `--new-etcd`. From the others that looks just like a cut, beyond which it trains on with new machines.

**Test.** `test_machines_that_were_shut_down_in_turn_go_on_though_the_last_has_lost_its_disk` in `tests/test_keeping.py`, which fails without the fix (seen), and
`a_shrunken_etcd_is_founded_anew_only_if_a_voter_says_that_it_has_lost_its_files` in `crates/protocol/src/etcd_members.rs`.
