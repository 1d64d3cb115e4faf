# D4, K14, K16: Epochs were saved seconds after a partition was lost

**How it showed.** Up to 4 s after a machine died, and with slow holders at any time in the stall
(`splits/saved_after_a_machine_is_lost.py`, `clients/saved_while_a_partition_is_cut.py`). With a site's etcd, only 125 leases were
compared.

**Cause.** A commit asked only that no silence had reached 4 s, and the announcement asked nothing.

**Fix.** A roll call before the commit, and another before the announcement. Every agent and every node of the generation must answer a
message that was sent after the copies, or the records, were durable. A machine on which anything is late, its lease included, does not
count, which covers any number of machines. A roll call that took over 0.5 s and twice as long as the last is repeated, because its
first answers are stale.

**Test.** `nothing_is_committed_or_saved_later_than_a_round_trip_after_a_machine_or_a_node_is_lost` in `simulation/tests/storage.rs`.
It fails without the roll call, and without the nodes' part in it (seen).

**Cost.** These are medians in ms of two runs each, with four emulated machines, on a host whose 32 cores had a load of about 100.

| | before | after |
|---|---|---|
| from the later copy's manifest to the announcement, epochs of 150 ms | 25, 29 | 40, 36 |
| the same, epochs of 35 ms | 40, 35 | 51, 46 |
| from the later record's sync to the announcement, which includes the last roll call: epochs of 150 ms | | 6, 5 |
| the same, epochs of 35 ms | | 10, 11 |
| length of an epoch of the longer kind | 174, 125 | 172, 152 |
| of the shorter | 40, 33 | 38, 38 |

So saving takes about 10 ms longer, and overlaps the next epoch. With 16 machines it took 63 ms for 44 and 53, and the window was 23 ms.
The load hides any effect on an epoch's length.

**The cut of one link.** Both its ends still answered the coordinator, so finished epochs were saved for 2.5 s more. Now a node says the
roll call in a heartbeat on each of its links, ahead of any data, and answers its agent once it has heard the same on all. No question
is needed, since every node is asked anyway. With a firewall around one node of six and epochs in hand, four were saved in each of three cuts
before, and none after.

`nothing_is_saved_once_the_link_between_two_machines_is_cut` in `simulation/tests/waits.rs` failed before (seen), and now has 20 cases.
`wire/tests/cut.rs` tries the heartbeat in a real cut, and `node/tests/same_bits.rs` the node's part on every grid. Those two were not run without the fix.

It costs two small packets each way on each link for a saved epoch, besides the two a second that most links have anyway. At 128 partitions and 8 stages that
is about 2,000 packets from a machine, or 0.4 MB with their acknowledgements (computed, not measured). A call now waits for the slowest link, while training runs on.
Tiny epochs on a host with a load of 90 were no slower: 18.4 a second for 17.8 on 4 nodes, and 3.0 for 2.0 on 32, in one run each. A peer of an earlier
build says in its greeting that it knows no such heartbeats, and is not waited for.

**What remains.** The third and fourth rows measure the window in which something can be lost and the epoch still announced;
nine in ten were under 21 ms. It cannot be zero. A run in which the machine dies just after its last message, and one in which it
lives, look the same to the coordinator until the next message is due. It must announce in the second, so it does in the first.
Silences under 5 s in 10 are still not told, but nothing is saved in them.

**Tried again.** Pipelines of one and two partitions that diverge at staleness 1 and 2 save as many epochs before the overflow as at e483d90, though their nodes may hang up
during a call.

**An epoch that was committed before a cut** was declared saved between two generations, where a roll call crosses no link. Nodes that train now start from a base that is
committed and durable, and declare it by a roll call once all have their links. The monitor says `resumed` only after that, so the log reads as before. A stop, a finish and a
failure declare it with no links. `an_epoch_that_was_committed_before_a_link_was_cut_is_not_saved_during_the_cut` in `simulation/tests/unattended.rs` failed before (seen), and now also changes
the coordinator and the assignment in the cut. `a_stop_during_the_cut_keeps_that_epoch` is beside it. After a restart that had such an epoch, `resumed` comes one roll call later.

**A link that loses only large packets** passed the call until it was late, for 2.5 s. A node now answers only once the other kernel has acknowledged what was under way when it was asked.
What waits for a busy reader is not under way, and a reader that is still busy after 2 s excuses the rest, so no save waits for a node that waits for it. That may add a delayed
acknowledgement to a call (not measured). `a_mark_crosses_no_link_that_has_lost_large_packets` in `wire/tests/cut.rs` shows it, in place of the pinned test under load, which said its marks at once.
With the fix that one failed in one run of three: the reader was behind, so nothing had been sent or lost yet.

**On an idle link** only a large packet can show it. So between hosts a mark is padded to its connection's segment size, up to 9,216 bytes.
`a_mark_crosses_no_link_that_loses_only_large_packets` was expected to fail until then. `a_mark_fills_one_packet_of_any_size` drops only the very largest packets, and counts the bytes on the wire:

| largest packet | one mark, plain | encrypted | a machine's 1,016 links at 128 x 8, for a saved epoch (computed) |
|---|---|---|---|
| 1,500 | 1,624 | 1,668 | 3.4 MB |
| 9,000 | 9,124 | 9,168 | 19 MB |

Padding one link for each pair of machines would cost an eighth of that, but connections may take different routes. Links within a host are not padded, nor those to an earlier build.
An encrypted link's two buffers for heartbeats may now take 12 kB each, which its budget already had.

**Tried again,** on the wire, with a tiny job of 4 x 2 nodes on four encrypted machines, whose log counts 153 kB an epoch. All that the machines sent came to 295 kB an epoch before the padding and 369 kB with it.
With every link capped at 2 Mbit/s, both builds saved 9 epochs in 15 s, and both told a stall because etcd starved. That is one run of each, on a busy host.
