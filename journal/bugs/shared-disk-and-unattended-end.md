# K20: A hung shared file system stops a Slurm run, and an unattended Ray run holds its machines

The second is fixed. The first cannot be, without losing announced epochs.

## Ray

**Cause.** Machines may go only after their epochs are collected into the run's folder, and only a command did that.

**Fix.** Each `train` leaves a `Collector` on its host, a detached actor that reserves no processor. Once `status` has called the run over for a minute, that runs the hidden
`stratum collect`, which completes the log and gives the machines back by the same code as `train`. Any command that wants the folder's lock ends it, which is safe as giving back
survives a crash at every step. Checks that are due stay due, and their epochs are collected. A later `train` displaces the collector, since it may use another folder.

Releasing all but the holders was the other way. Ray cannot shrink a group, so every agent would have had to restart elsewhere, and two machines would have stayed for good.
The minute is for scripts that wait for the end and then use the machines, as `saving/ray_predict_discards_run.py` does.

**Tests.** `test_a_run_that_finishes_unattended_gives_its_machines_back` failed before. It had allowed 5 s, and now waits for that minute, destroys the hosts, and checks
both copies and the log. Two `test_a_collector_*` are new. A run that diverged unattended was tried by hand.

**Cost.** One Python process on that host, and a `status` every 30 s. If the host is gone, or Ray's user may not write to the folder, the machines are held as before
(`test_a_run_whose_folder_is_out_of_reach_gives_its_machines_back`, expected to fail). That stays, as the epochs would have no other home.

**Tried again.** By reading, for races with other commands, and for folders that are moved, removed or another user's. The collector went by the path alone, so it would have
acted on another run that had taken the folder's place, perhaps one of another Ray cluster. It now compares the credentials (`test_a_collector_leaves_another_run_*`, not run without the fix).

## Slurm

**Tried.** The store wrote only to its own disk, and a thread copied epochs and records to the mirror behind it. `test_a_run_goes_on_while_the_file_system_of_its_mirrors_hangs`
then passed. But `test_a_job_that_is_preempted_while_its_mirrors_hang_loses_no_announced_epoch` failed with "epoch 226 was saved, but no machine has its record". It was undone.

**Why nothing else can work.** While the file system hangs, a new epoch can be only on the job's own machines, and Slurm may take all of those at any moment. So whatever
passes the first test fails the second. Training on without announcing is what happens already, for up to four epochs. More would save none either, and would need disk for each.

The first test is expected to fail. It once passed by mistake, on a very busy host, likely as the log was over 50 epochs behind when the hang began.
It now counts only epochs that come five seconds or more into the hang.

## Without the host of the run's folder

Both of these were tried by hand, and neither was built. They cost machines or time, and no epoch.

- **Giving the machines back to rely on a `backup`** would leave each epoch with one copy, and none of those that a slow backup has skipped. The machines may go only once every kept epoch has two.
  In the trial the backup was whole, the reservation was released and the hosts were wiped. The folder came back, and neither `status` nor `export` could give an epoch from it.
  The backup gave the last, until one bit of it was flipped, and then it was lost. `test_so_does_one_that_has_a_whole_backup` is expected to fail.
- **Founding an etcd from another host** needs the folder's counter of ids, its list of former hosts and its lock, which keep two commands from founding two. A host that seems gone may only be cut off.
  In the trial, two copies of the folder ran `stratum collect` at once after the blackout. One founded an etcd, the other gave way, and the run went on. So a fix is possible, though one trial does not rule
  out two etcds. It needs a copy of the folder that is kept current on another host, and a rule that such a stand-in never collects into its own disk. That was not built.
  `test_so_does_one_whose_folder_is_out_of_reach` is expected to fail.
