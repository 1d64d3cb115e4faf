# N17: A Ray run stalled for good after a plain blackout

**How it showed.** In the audit, with three machines on four workers. All hosts came back with sound disks, and Ray put `m0` on the idle one, and `m2` on the host that `m0` had had.
The two members that were left formed a quorum. Then one was removed, and restarted every 2.5 s for good.

**Causes and fixes.**

- A machine with no member removed the one that bore its name, though that ran on another host. It now leaves one that answers.
- Leases outlive a blackout, so the elected agent could take a dead member for live, and a needed one for spare. It now removes none until those have run out.
  This was found by reading. Which of the two struck in the audit is not known.
- If Ray leaves most members' hosts idle, there is no quorum at all. `train` now founds a new etcd once it hears every machine and none has had etcd for 20 s.
  It first searches the former hosts, and waits if enough are silent to be training on.
- `train` did not find a machine that had moved meanwhile, as etcd's last answer kept overwriting the address that Ray gave.

**Tests.** `test_a_member_stays_whose_host_is_back_under_another_name` depends on a race, and hung in about half its runs without the fix.
`test_a_run_goes_on_when_ray_has_left_most_of_etcd_s_hosts_idle` hung without the last fix.

**With no `train`.** The collector runs `stratum collect` once the run has been stalled for two looks, though every machine has an agent and Ray has restarted one.
That founds the etcd by the same code, and stays until an epoch is saved. `test_a_detached_run_goes_on_*` failed before. It had allowed 25 s for one copy, of which the rule
itself takes 20; it now has the usual patience, and asks for 50 new epochs and the reference's bits. A first version tried only once, and hung
when new machines had begun to count their 20 s anew. If the collector's host is gone too, the run waits for `train`.

**Cost.** A member's removal may come 7.5 s later after an outage. With no `train`, about 80 s pass before the run goes on, as the collector looks only every 30 s and waits for two looks.

**Tried again.** With every host taken at once, as in a split, and spent permissions. The wait for rivals is no guard here, as old and new hosts have the same names.
Only the search of former hosts is, and [N40](spent-leave-ends-wait-for-hosts.md) switched that off. `train` now also looks again after that search, in case etcd is back.
The 7.5 s before a removal have a unit test in `etcd/lease.rs`.

**Tried again,** by a second reader. Running `stratum collect` in a stall had caused [N71](ray-collector-ends-a-sound-run.md).
