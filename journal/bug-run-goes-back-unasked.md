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

**What remains.** If most machines and etcd have old disks, those that are up hold exactly what they would after a blackout at the time
of the backup, in which the others died. No rule can go on in that case and wait in this one, and "a blackout needs no command" asks
for the first. `most_disks_being_old_takes_no_run_below_a_saved_epoch` shows it, and is expected to fail.

**Tried again.** After a blackout, a plan for one machine waited for ever for one dead spare, which could not have saved alone.
`a_plan_for_one_machine_outlives_a_blackout_and_a_spare` in `simulation/tests/waits.rs` failed before (seen). Spares that have died since
the last start, and that could fill the plan, still need `--gone`.
