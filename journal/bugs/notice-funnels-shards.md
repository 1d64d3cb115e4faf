# Neighbours with notice sent all their shards through one machine

**Found by** the testing of notices, racks and embeddings on 128 agents.

**How it showed.** With learned embeddings, 32 neighbours of 128 machines got notice. Three machines received 80 to 95 MB each, and the median 2 MB. The notice ran out, and three kept epochs were lost, the latest among them.

**Cause.** A shard went to the first sound machine after its owner in the ring, which was the same one for a whole run of leavers. For an older epoch the owner had no place in the ring, and so took the first.
All three copies of each shard were ordered at once, and an order counts only when all its shards have come.

**Fix.** The ring is made of the machines that stay, so racks still alternate round it. Shards whose owners are not in it are spaced evenly, from a place that differs with the epoch. A leaver's may also go to spares, which had
the same funnel when every worker left. While only leavers have some piece of any kept epoch, only such pieces are ordered, once each.

**What failed.** That order first held only within each epoch. With 8 of 16 machines leaving over links of 10 Mbit/s, the latest epoch then got its three copies while two older ones were still lost.

With the order held across epochs, that trial lost nothing, and the machines that stayed received 23 MB in the median and 25 MB at most.

**Cost.** One more round trip in such a hand-over, and the latest epoch has one copy that stays for longer.

**Tests.** `the_shards_of_neighbours_that_leave_are_dealt_over_all_that_stay` and `no_shard_is_copied_twice_while_only_leavers_have_another` in `crates/simulation/tests/spread.rs`, both seen to fail before.

**On 128 agents,** the script that showed it lost no epoch with the fix, in one run. All 32 leavers handed over, in 24.5 of their 25 s. The busiest machine received 64 MB and the median 18, where they had 95 and 2.
