# N17: A Ray run stalled for good after a plain blackout

**How it showed.** In the audit, with three machines on four workers. All hosts came back with sound disks, and Ray put `m0` on the idle one, and `m2` on the host that `m0` had had.
The two members that were left formed a quorum. Then one was removed, and restarted every 2.5 s for good.

**Causes and fixes.**

- A machine with no member removed the one that bore its name, though that ran on another host. It now leaves one that answers.
- Leases outlive a blackout, so the elected agent could take a dead member for live, and a needed one for spare. It now removes none until those have run out.
  This was found by reading. Which of the two struck in the audit is not known.
- If Ray leaves most members' hosts idle, there is no quorum at all. `train` now founds a new etcd once it hears every machine and none has had etcd for 20 s.
  The coordinator's wait for rivals guards that as it does `--new-etcd`.
- `train` did not find a machine that had moved meanwhile, as etcd's last answer kept overwriting the address that Ray gave.

**Tests.** `test_a_member_stays_whose_host_is_back_under_another_name` depends on a race, and hung in about half its runs without the fix.
`test_a_run_goes_on_when_ray_has_left_most_of_etcd_s_hosts_idle` hung without the last fix.

**Still open.** Only `train` founds an etcd, so a detached run waits for it (`test_a_detached_run_goes_on_*`, expected to fail). No fix was tried.

**Cost.** A member's removal may come 7.5 s later after an outage.
