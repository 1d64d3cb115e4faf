# A7: A run went back unasked while its holders were away

**How it showed.** With new machines it began from epoch 0, and hung when the old ones returned
(`saving/restart_from_zero_unasked.py`). After a blackout, two old disks of five went on by themselves
(`clients/old_disks_vote_after_blackout.py`).

**Cause.** Absent machines were given 5 s, however many they were and however little the others knew.

**Fix.** No disk can tell that it is the latest, but a process that has lived through the last save can, and says so in its heartbeats.
So can `train`, if no machine can have trained unseen. With no such witness, `coordinator/base.rs` waits for every known machine, and
after `replace_after_seconds` for most. Empty disks have no vote, and are given no records until then. Machines that the nodes last
started without are not counted, nor those named by `--gone`. The hang is D25.
Absent machines that could fill the plan are always waited for.

**Test.** `two_old_disks_of_five_start_nothing` in `simulation/tests/storage.rs` fails with the fix taken out (seen), and
`test_new_machines_wait_for_those_that_went_on_unseen` in `test_lost_epochs.py` on the unfixed build (seen).

**Cost.** After a blackout that `train` did not outlive, a missing machine costs `replace_after_seconds`, and a missing majority needs
`--gone`.

**Tried again.** After a blackout, a plan for one machine waited for ever for one dead spare, which could not have saved alone.
`a_plan_for_one_machine_outlives_a_blackout_and_a_spare` in `simulation/tests/waits.rs` failed before (seen). Spares that have died since
the last start, and that could fill the plan, still need `--gone`.

**Most disks old.** A majority was believed, but old disks agree with each other however many they are. So without a witness every machine is now
waited for, unless `train` is there: its log has every announced epoch, and with it the earlier rule holds. Whom to wait for was known only as of
the last start of the nodes, so a spare that had joined or come back since was left out, though it held copies. The coordinator now keeps that in etcd, as
spares come and go. `most_disks_being_old_takes_no_run_below_a_saved_epoch` failed before (seen), and
`any_machine_that_was_there_when_the_old_disks_were_written_is_waited_for` has the other cases. A single witness was believed too, though it
may have been cut off long ago. Now it takes all machines with slots, or more than have restarted. `a_machine_that_was_cut_off_does_not_vouch_for_old_disks` failed before (seen).

That costs availability. A loss of power to most machines that takes both `train` and a machine for good now stalls the run, and says so, until either is back.
No flag is needed. `tests/test_blackouts.py` shows that on real processes, and found that `status` kept the advice to itself, which is mended. Each spare that comes or goes costs one write to etcd.

**What remains, and why it must.** Suppose that every machine which the run had at the time of a backup is back with that backup, and that the
machines which came later, and `train`, are away. Every byte that can be read is then as after a plain blackout at that time, from which all came back. That
must go on with no command, so this does too. `disks_from_before_a_holder_came_take_no_run_below_a_saved_epoch` shows it, and is expected to fail.
Likewise a log cannot tell of epochs that were saved while `train` was detached. In both cases the run gets the same bits again, removes
nothing of those that are away, and jumps ahead when one of them is back.

**Tried again.** A restarted `train` still believed a single witness, and passed its word on to all agents. With old disks, and enough machines away to fill the plan, the run then
trained epochs again that were saved unattended. `train` now believes only an agent that hears a coordinator which knows, and has not just woken.
`a_machine_that_was_away_does_not_vouch_for_old_disks_through_train` in `simulation/tests/unattended.rs` failed before (seen).
`a_blackout_waits_for_no_machine_that_had_left_before_it` loses spares and machines around passes, new assignments and new coordinators, and then all power twice. 300 seeds found no needless wait.

**Tried again.** The coordinator still believed one witness in two cases. Beside machines that came back with empty disks it was the only voice, and the run went back from epoch 60 to 16.
A machine that the assignment names now counts against it even if empty. And where it could elect itself, as with a site's etcd, it was believed after 5 s however many were silent. It no longer is if
those could have saved by themselves. `a_machine_that_was_cut_off_does_not_vouch_for_empty_disks` in `simulation/tests/unattended.rs` and
`a_lone_witness_does_not_vouch_for_silent_machines_that_could_have_gone_on` in `coordinator/base.rs` failed before (seen). Such runs now wait as after a blackout.

**A blackout needed a command.** The wait for `train` above broke the promise that a blackout needs none, if it also took a machine for good. Three ways back were tried.

- *Let a disk tell that it is its own.* A file that is copied back has another generation, birth time and change time. But on ext4 restored from an image, as the audit does and as
  a cloud's snapshots are, those and the inode's number and the file system's id were all the same as before. It would have passed old disks for new.
- *Believe most disks, as before.* Four scenarios of `storage.rs` and `unattended.rs` then resumed below a saved epoch, one from 9 after 200.
- *Let a machine read the log.* This is kept (`agent/run_log.rs`). While the coordinator waits, an agent that finds the run's own folder on another file system than its store reads the log, and
  stands in for `train`. A log that ended more than a saved epoch and 5 s before the disks' records is not believed. It costs one read of the log on each such machine after a blackout.
  `test_machines_that_see_the_log_on_another_disk_need_no_command` fails on the unfixed build (seen), and `simulation/tests/blackouts.rs` has the cases with old disks.

Without the log the two promises conflict. Take a run at some instant. In one world the power fails then. In another the disks are imaged then, the run goes on, the power fails later, and the
images are put back. In both, one holder and `train` stay away, and the others start at the same time. They read the same bytes and the same clocks, which
`old_disks_have_the_very_bytes_of_a_plain_blackout` checks. So they go on in both worlds or in neither. Resuming from the latest epoch is the first promise, and so they wait.
`machines_that_see_no_log_go_on_with_no_command` is expected to fail.

**Tried again.** Two witnesses were believed where one was not, though they may have been cut off together. An etcd with its records, or the run's log, knows better than they do, but a site's etcd may come back empty.
With neither, no number of witnesses now speaks for silent machines that could have saved by themselves. `nor_do_several_beside_an_empty_etcd` in `coordinator/base.rs` failed before (seen).
Such a run waits for those machines or for `--gone`.

**Tried again.** That rule did nothing with real agents. It asked whether the coordinator had records, but an agent's first heartbeats carry none, and by then the witnesses were believed.
And an etcd from a backup may hold the very generation in which their nodes still wait, which a new coordinator simply carried on. Now etcd counts as having forgotten if it has fewer commits
than any machine says it knows, and such a generation is ended after 5 s. The first two tests of `simulation/tests/old_etcd.rs` trained saved epochs again before (seen).
That costs a wait where enough machines to fill the plan are silent and no log is heard. An empty etcd counts among those the spares that were lost long ago.
A backup from after the witnesses' last commit and before their replacement is just what an etcd that was only away would hold, and that must need no command.
`witnesses_wait_beside_an_etcd_from_the_moment_of_their_cut` is expected to fail.

**Tried again.** A log that ends when `train` leaves vouched for disks that were backed up just then, however far the run had gone on since, so it trained saved epochs again with no command.
A machine that sees the log now leaves `unlogged.json` beside it within some seconds of saving an epoch that it lacks, and the log is believed again only when it has caught up. That also covers a stale
copy of the folder. `test_a_log_does_not_vouch_for_disks_that_were_backed_up_when_train_left` failed before (seen). It costs each agent a look at the folder every 2.5 s, and a folder that is read-only stands in for nobody.
A folder that is restored from the same backup as all the disks that are there has the bytes of a plain blackout, and is still believed. `a_log_from_the_same_backup_does_not_vouch_for_it` is expected to fail.

**Tried again,** by reading, for a healthy run that distrusts its etcd. A sound etcd is behind the machines only until its first commit. An attached `train` lifts the wait, passes are
exempt, and spares that were silent when the nodes started do not count. Nothing was found.

The fix that lets machines believe the log was kept in spite of that. Its case takes a person who restores the folder and the disks, and whose `stratum train` would believe the same log.
The bug before it took only a blackout and one dead machine, and cost as long as nobody looked.

**Tried again, with the backup as the witness.** The proof above needs every readable byte to be old, and the job's `backup` is not. It may lag, so it can show that disks are old and never that they are new.

- An agent asks it when it starts, and when it hears etcd after 5 s of silence (`BackupInquiry`). Its newest epoch counts as announced, so the coordinator goes on from no older one, and commands give none as the latest.
  A coordinator that does not know the latest epoch waits for those answers, for 3 s at most, since an outage of the backup must not stop a run. A later answer still stops the nodes.
- A folder that should hold all of its run is held to the backup by `train`, `status`, `export`, `predict` and `verify`. Before, an old image of it trained saved epochs again.
- An epoch that a restore has passed over as damaged witnesses nothing.

`simulation/tests/backups.rs`, `they_do_wait_if_the_job_has_a_backup` and the two tests of old images in `tests/test_backup.py` show it.
It costs a few small reads of the backup for each agent's start and each command on an ended run, and up to 3 s for each while the backup hangs.

What remains is a run with no backup, or whose backup is out of reach or no newer than the images. Nor can the backup end the wait for a command after a blackout: images that were made
after its last copy have the bytes of a plain blackout, the backup's included. Only a backup that every save waits for could, and then its outage would stop the run.

**One machine after a blackout** once gave its last record as the latest epoch if it heard a coordinator, and now two must answer. `one_machine_that_has_restarted_cannot_know_whether_its_last_record_counts` shows why:
the same heartbeat goes with epoch 8 if the others have restarted too, and with 7 if they have not.

**Tried again.** The testing of that fix found an original that was called outdated, because its copy had trained on with the same backup, as f70ca5ab allowed. The backup is now no witness for readers while another folder
that last wrote it is still there. The test of the folder's old image has that case.
