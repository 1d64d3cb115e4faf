# N71: The collector ended a Ray run whose latest epoch was on a former host

**How it showed.** By reading, and then with a real Ray. With no `train`, the machines had lost their copies, and a former host had one. `stratum collect` logged
that every copy was lost, with the advice to go back, though that host was up.

**Cause.** [N18](ray-former-host-untold.md) made `status` call the agents' verdict a stall. [N17's rest](ray-blackout-moves-machines.md) then had the collector act in stalls too, and it took that verdict for the run's end.

**Fix.** It does what `train` does, by the same code: it searches the former hosts, waits for those that are away, and starts the run again.
It then stays until an epoch beyond the machines' latest is saved. It used to go by the log's latest, which may be far behind. That was found by reading, and has no test of its own.

**Test.** `schedulers/test_ray_blackouts.py::test_a_detached_run_gets_its_lost_epoch_from_a_former_host`. It fails on 8c77284 (seen).

**Cost.** The collector holds the run's folder while it waits for a host. It gives way to any command.

**Tried again,** by reading, and by repeating its test and the scripts of A1 and A3 on a loaded machine. Nothing was found.
