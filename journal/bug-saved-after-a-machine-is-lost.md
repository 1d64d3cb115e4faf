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

**Cost.** See the table. These are medians in ms of two runs each, with four emulated machines, on a host whose 32 cores had a load of
about 100.

| | before | after | |---|---|---| | from the later copy's manifest to the announcement, epochs of 150 ms | 25, 29 | 40, 36 | | the
same, epochs of 35 ms | 40, 35 | 51, 46 | | from the later record's sync to the announcement, which includes the last roll call: epochs
of 150 ms | | 6, 5 | | the same, epochs of 35 ms | | 10, 11 | | length of an epoch of the longer kind | 174, 125 | 172, 152 | | of the
shorter | 40, 33 | 38, 38 |  So saving takes about 10 ms longer, and overlaps the next epoch. With 16 machines it took 63 ms for 44 and 53, and the window was 23 ms.
The load hides any effect on an epoch's
length.  **What remains.** The third and fourth rows measure the window in which a machine can be lost and the epoch still announced;
nine in ten were under 21 ms. It cannot be zero. A run in which the machine dies just after its last message, and one in which it
lives, look the same to the coordinator until the next message is due. It must announce in the second, so it does in the first. A cut
of only the link between two machines is known after 2.5 s. Silences under 5 s in 10 are still not told, but nothing is saved in those
of a machine or a node.

**Tried again.** The cut of one link is still open, and no fix was tried. Waiting for each link's next heartbeat would add up to 1.5 s to
each roll call, so it needs a question and an answer on every link between nodes, twice an epoch.
`nothing_is_saved_once_the_link_between_two_machines_is_cut` in `simulation/tests/waits.rs` shows it, and is expected to fail.
