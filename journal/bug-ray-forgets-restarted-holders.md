# A3: Under Ray, holders that restarted were forgotten

**How it showed.** Ray moved the actors to idle workers, which took the old names with empty disks, and every copy was called
lost (`splits/ray_reboot_loses_the_run.py`).

**Cause.** A machine is named by its bundle, so no holder seemed absent, and nothing looked at hosts that had left the run.

**Fix.** `RUN/ray/` has a folder for each host that has served. When a kept epoch is nowhere else, a task on each of Ray's
workers looks for the run's store, and copies what is wanted there. It is then checked and handed out like any copy in the
run's folder. While a former host cannot be read and may have the latest epoch, `train` waits and names it. Naming machines
by host was rejected: every replacement would wait out `replace_after_seconds`.

A host that both joined and left while no command was attached is searched if it is in the cluster, but is not waited for.
`export` does not search.

**Test.** `test_holders_that_restart_after_ray_has_replaced_them_are_waited_for_and_read`, and the two tests after it.
Seen to fail at c4cd5c8.

**Cost.** One short task on each worker when an epoch is missing, or when a run that was never given back starts anew.
