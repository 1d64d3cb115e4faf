# A lost rack took both copies of its tiles

**Found by** the testing of import.

**How it showed.** A detached run on three racks lost one, and a spare never got its tiles.

**Cause.** The spare copy went to the next machine by name, whatever its rack.

**Fix.** Slots are ordered by rack and host, and a partner is as many places on as the largest rack has machines. A partition whose machines all share a rack gets a spare copy too.

**Cost.** Machines outside a rack that has most of them cache more, and so do those beside such partitions. Plans count both.

**Test.** `every_partition_is_in_two_racks_and_no_machine_keeps_more_than_it_must` in `crates/agent/src/spare_tiles.rs`.
