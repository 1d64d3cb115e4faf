# A3: Under Ray, holders that restarted were forgotten

**How it showed.** Ray moved the actors to idle workers, which took the old names with empty disks, and every copy was called
lost (`splits/ray_reboot_loses_the_run.py`).

**Cause.** A machine is named by its bundle, so no holder seemed absent, and nothing looked at hosts that had left the run.

**Fix.** `RUN/ray/` has a folder for each host that has served. When a kept epoch is nowhere else, a task on each of Ray's
workers looks for the run's store, and copies what is wanted there. It is then checked and handed out like any copy in the
run's folder. While a former host cannot be read and may have the latest epoch, `train` waits and names it. Naming machines
by host was rejected: every replacement would wait out `replace_after_seconds`.

**Test.** `test_holders_that_restart_after_ray_has_replaced_them_are_waited_for_and_read`, and the two tests after it.
Seen to fail at c4cd5c8.

**Cost.** One short task on each worker when an epoch is missing, or when a run that was never given back starts anew.

**Tried again.** Four holes were found, and closed. `tests/schedulers/test_ray_former_hosts.py` has them; both its tests were seen to fail before.

- A collection ignored the former hosts that it could not read. It gave the machines back, and removed the list of hosts, while one
  of those had the only copy of a kept epoch. Now the machines are kept, and `--gone HOST` gives the epoch up.
- `export` did not search former hosts (read from the code). It does now, and names those that it cannot read.
- Nothing remembered a host that came and went with no command attached (likewise). Each actor now notes its host with Ray's head before
  it starts an agent. It also [outlives the head](ray-head-forgets-hosts.md).
- Hosts that came back with old disks were believed, and the run trained again what their successors had saved unattended. Now it
  waits while the absent hosts are enough to fill the plan, unless a machine of the last assignment knows the latest epoch. So after
  a blackout, a small run that has lost many hosts may need `--gone`.
