# A hand-over filled the workers' disks for good

**Found by** the testing of copies.

**How it showed.** Three of six workers left, and their shards filled their neighbours' disks. The run stayed stalled after three empty machines had joined. A lone spare in a second rack filled up likewise, and epochs were then saved in one rack with no word.

**Cause.** Placement knew nothing of room, and copies went only after a save.

**Fix.** Shards of older epochs are dealt round the ring. They move off a disk that has refused a write until it has the average, and off a spare once they take the room for a slot. The run's state counts changes of that ranking, so that no stale heartbeat permits a removal. `train` warns if a failing disk leaves an epoch in one rack.

**The lone spare, again.** That fix moved older epochs off a lone spare even if they were then in one rack, which weakened the promise. Now they stay. A spare that has run out of room still counts as its rack, so saving stalls, and the stall names the spare and the ways out.
One whose disk breaks counts as lost, as before. `a_lone_spare_in_another_rack_holds_every_epoch_and_saving_stalls_when_it_is_full` shows it.

**Cost.** Such a run waits for a person, where it went on in one rack.

**Failed attempts.** The first fix let such a spare fill up once it had taken a slot. The second dropped any disk that had refused a write from the hosts and racks, and the testing of the fix showed that a few seconds of a full disk then left kept epochs on one host.

**Test.** `a_full_disk_gives_older_epochs_to_machines_that_have_fewer` and the next two in `crates/simulation/tests/keeping.rs`.
