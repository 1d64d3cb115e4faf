# Tests rested on how fast a busy host measured

**Found by** the project's own tests, under load.

**How it showed.** `test_relays_are_chosen_for_narrow_uplinks_and_send_less` failed twice, for int8.

**Cause.** The test was wrong. Relays save time on the links and cost some on the cores, and the planner measured those. With 20 GFLOP/s stated it rightly takes none for int8, and with 10 for no precision. From 40 to 160 it takes them for all.

Siblings were looked for with a build that divided what it measured. With cores 5 times slower, no other test of planning failed. With 15, `test_delta_coding_is_chosen_for_slow_links_and_sends_less` did.

**Fix.** These jobs state `core_gflops` and `disk_rate`, and so do the three that expect listed mirrors. The assertions are the same.
