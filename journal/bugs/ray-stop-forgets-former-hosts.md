# Under Ray, Ctrl-C on hosts with old disks gave the run up at an old epoch

**Found by** the testing of Ray and Slurm.

**How it showed.** A run was collected at epoch 50, went on detached on other hosts to 300, and Ray restarted and reserved the first ones. After a Ctrl-C in the stall that followed, the machines went back
and the list of hosts was removed. `status` and `export` gave epoch 50 with exit code 0.

**Cause.** Former hosts were read before a start, and by a collection that missed an epoch which it knew of. A command that only followed or stopped the machines did neither.

**Fix.** The one place where machines are given back first takes the same look as a start, unless this command has had one. What it fetches is collected. If no machine has known the latest epoch, and the
hosts that are away could have trained on, the machines are kept and those hosts are named.
`status` and `export` also took such hosts' word, as every machine answered by name. They now give no epoch as the latest while no agent knows it, if the folder lists enough
former hosts to have trained on. Hosts that no command has seen are beyond them, as [old disks are](run-goes-back-unasked.md).

**Test.** `tests/schedulers/test_ray_former_hosts.py::test_ctrl_c_on_hosts_with_old_disks_gives_no_later_epoch_up`.

**Cost.** One search of the hosts when a run ends that had been detached. The log may say `stopped` at the older epoch, and gets the later ones from the next `stratum train`.
