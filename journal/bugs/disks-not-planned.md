# E3: Checkpoints that could not fit the disks were accepted

`plans/checkpoints_overfill_disks.py` and `known/disks_not_planned.py` showed seven ways. The planner charged each machine that had nodes
for eight checkpoints of a guessed size, against whatever was free.

It now adds up what lies on each *disk* (`planner/src/disks.rs`, `checkpoints.rs`): the stores of all machines that share it, those
that only hold copies among them, the outboxes, the initial weights, and the run's folder with its two collected copies and Slurm's
mirrors. The size comes from `State::sets`, and the number in flight from the function that the nodes wait by. A run's own files count as room, so
it resumes on the same disks. A resumed run that keeps or saves more is checked again, and a collection that finds its disk full gives up
what is past keeping once it has the latest epoch twice.

The true worst case is above the old guess, and refusing by it would have turned away jobs that train. So the number of epochs that nodes may run
ahead of saving is part of the plan: four where there is room, and down to one. Machines whose disks are too small get no nodes if the others suffice.
A refusal names the disk, and suggests a `keep_epochs`.

**Still open:** `keep_epochs = "all"` is counted in full only below 1,000 epochs and without `patience`. A longer job may be meant to be stopped by
hand, as the documents allowed and as `saving/status_finished_too_early.py` does, so refusing it would break what works. It is accepted with a warning that names the
epoch at which the disks fill. The 1,000 is a judgement. The test of a refusal is marked as expected to fail. Machines on different hosts that
share a network file system are still taken to have a disk each.

`tests/test_disks.py` trains and resumes on the least disks that are accepted.
Its cases for shared disks, copies, the run's folder and `"all"` failed on the old build. Those for staleness were not run there, but are the script's.
On short disks training waits for each save, and says so.

**Tried again.** Runs that the old build had trained on disks of 140 to 300 MB resumed on them. It filled those of 80 and 100 MB.
On 120 MB it trained, and the resumption is now refused with advice, since the worst case of 111 MB reaches into the tenth that is left free.

**The rest, narrowed.** A job that may stop early was given the fastest plan even where another had the disks for all its epochs. It now gets that other
one, at the cost of a second search. With `patience` it must have room until its earliest possible stop. A refusal also suggests the most `epochs` that fit,
and no longer `keep_epochs = 1` beside `recompute_every`. The tests of the first two failed on the build before.

What remains cannot be decided at planning time. Two runs of one job file differ only in when the user or the validation loss stops them, and one fits while the
other fills its disks. Refusing both turns away what works, and `saving/lower_keep_epochs_on_full_disk.py` and `saving/status_finished_too_early.py` rely on such
jobs being accepted. Thinning the kept epochs would lose saved ones. Ending the run at the plan's last epoch with room is a late refusal too, and would end runs
that finish today, since that epoch is a worst case. None of these was built. `OPEN_ENDED_EPOCHS` moves the line. A run gives up that room only when it must
move, as after a machine is lost, and never for speed (`speed_is_not_bought_with_the_room_for_kept_epochs`).
