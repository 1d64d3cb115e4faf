# Tests rested on how fast a busy host measured

**Found by** the project's own tests, under load.

**How it showed.** `test_relays_are_chosen_for_narrow_uplinks_and_send_less` failed twice, for int8.

**Cause.** The test was wrong. Relays save time on the links and cost some on the cores, and the planner measured those. With 20 GFLOP/s stated it rightly takes none for int8, and with 10 for no precision. From 40 to 160 it takes them for all.

**Fix.** The job states `core_gflops` and `disk_rate`. The assertions are the same.
