# A blackout moved a detached Ray run onto its earlier hosts, where it stalled for good and gave an old epoch as the latest

**Found by** the testing of Ray and Slurm.

**How it showed.** A run finished at epoch 150 on two hosts, and went on detached to 600 on two others. When those lost power, Ray moved it back. It stayed stalled, and `status` and `export` gave 150 with exit code 0.

**Cause.** The first hosts brought their old assignment and its etcd back, and elected a coordinator. The collector took that for a run that is led, and left. Readers heard every machine by name.

**Fix.** Only a coordinator of the run's newest assignment counts, for the collector and for [readers](ray-stop-forgets-former-hosts.md). So the collector reads the former hosts and founds an etcd, and until then no epoch is given as the latest.

**Test.** `tests/schedulers/test_ray_former_hosts.py::test_a_detached_run_goes_on_when_ray_moves_it_onto_hosts_with_an_old_etcd`.

**Cost.** After a blackout, a Ray run that has had many hosts gives no epoch as the latest until it has a coordinator or `stratum train` knows.
