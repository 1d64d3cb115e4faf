# Tests rested on how fast a busy host measured

**Found by** the project's own tests, under load.

**How it showed.** `test_relays_are_chosen_for_narrow_uplinks_and_send_less` failed twice, for int8.

**Cause.** The test was wrong. Relays save time on the links and cost some on the cores, and the planner measured those. With 20 GFLOP/s stated it rightly takes none for int8, and with 10 for no precision. From 40 to 160 it takes them for all.

Siblings were looked for with a build that divided what it measured. With cores 5 times slower, no other test of planning failed. With 15, `test_delta_coding_is_chosen_for_slow_links_and_sends_less` did.

**Fix.** These jobs state `core_gflops` and `disk_rate`, and so do the three that expect listed mirrors. The assertions are the same.

**One more** failed in a whole run on a busy host: `test_they_have_room_and_stay_within_the_bound_on_bytes` held a run's bytes to a second plan, which had measured faster cores and listed other mirrors.
The run sent 731,752 bytes, within its own plan's 757,056; at 300 GFLOP/s the bound is 728,572. It now states its speeds, as do three others that compare with a second plan and leave the mirrors free.
