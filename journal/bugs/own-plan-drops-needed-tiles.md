# A detached run dropped the tiles that its new plan needed

**Found by** the testing of leads.

**How it showed.** A machine joined a healthy detached run that spilled. All machines removed their old tiles first, and nobody could supply the new ones.

**Cause.** Any plan that spilled counted as short of disk, and any plan with new partitions as served by `train`.

**Fix.** A disk is short only if it has less free than the plan needs. Under a plan of the machines' own, old tiles go early only once a write has failed.

**Test.** `old_tiles_go_first_only_if_they_are_in_the_way_and_a_command_serves_the_new` in `crates/agent/src/tiles.rs`.
