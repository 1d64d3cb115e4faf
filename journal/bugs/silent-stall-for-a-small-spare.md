# Saving stopped with no stall for a spare that had no room for one copy

**Found by** trying the siblings of [the full spare that was waited for](full-spare-awaited-as-third-holder.md).

**How it showed.** The only machine in a second rack is a spare, whose disk the run's other files have filled so far that no copy fits. Saving stops, as it should. But no stall was told in 35 s or more, in 3 runs of 3.

**Cause.** A disk that has refused a write is probed with a file as large as its newest copy. This one had none, so a byte passed. The error was cleared, the fetch was tried again, and its data counted as work that moves.

**Fix.** A spare's probe is at least as large as the new copy that it refused (`crates/protocol/src/agent/storage.rs`). The error then lasts, and the stall names the full disk.
A worker's probe is unchanged: its share can shrink again, and the larger probe would then keep it out for no reason.

The testing of that fix left a spare room for just one copy. Two fetches at once were both refused, the probe of one passed, and `status` said `training` for 10 to 20 s at a time. So the probe is as large as all that were refused together.
With that the tester's script told the stall within 4 s, in 4 runs of 4.

**Cost.** A full spare writes and removes a larger file twice a second. It takes copies again only once it has room for all that it refused.

**Tests.** `a_spare_is_probed_for_all_the_copies_that_it_has_refused_together`, and `test_a_stall_for_such_a_spare_in_the_only_other_rack_is_told`. The latter's first form let etcd's files take the room, which the agent missed once in eight runs, so it now puts a file there.
