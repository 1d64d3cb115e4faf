# Every place that removes something that was saved

A copy goes only when it is past keeping and a newer epoch has all its copies, or when good ones stand in for it. The last copy of a
kept epoch never goes, even a bad one.

## Checkpoints

One function decides for the machines, `Coordinator::removable`, and one takes a copy out of `epochs/`, `Store::discard`.

| where | what goes, and when | a crash just before | just after | tried by |
|---|---|---|---|---|
| `removable`, past keeping | Every copy of an old epoch, while a newer saved one has all its copies. | It is ordered again. | The newer epoch is durable. | 1 |
| `removable`, surplus | Copies beyond the best-ranked holders, which follow this coordinator and are far enough apart. | The same. | The keepers' copies are durable. | 1 |
| `removable`, bad | A bad or unreadable copy, on the same condition. | The same. | The same. | 1, 3 |
| `removable`, differing | Uncommitted copies whose hashes differ, once the coordinator has every record. | The same. | It was never saved. | 5 |
| `Store::discard` | Carries those out, by a rename and then a removal. | The copy is whole. | It is whole or gone. | 2 |
| `Store::keep` | The old folder of an epoch, once a checked copy is synced beside it. | The old one is there. | It may be gone too, but its source still has it. | 1, 2 |
| `Store::receive`, `abandon`, `recover` | `incoming/`, which nobody has been told of. | It goes at the next start. | Nothing is missed. | 2 |
| `Outbox::release`, `Outbox::new` | Shards of epochs that are saved, or whose generation has ended. | They go later. | They are saved, or computed again. | 1 |
| `disk::prune` | Old epochs of `RUN/kept/` and of a reference, if the store has the latest. | They go next time. | As `Store::discard`. | 2, 4 |
| `solo::train_alone` | An earlier reference in the folder that the user named. It refuses a cluster's run. | Nothing has changed. | The command is run again. | 6 |

1. `power_may_fail_at_any_step_of_storing_and_removing` in `simulation/tests/storage.rs` cuts the power of all machines after each of 79 numbers of
   changes to their disks, during a restart with surplus and rotten copies. The seeded schedules do so at random.
2. `a_loss_of_power_at_any_step_of_a_removal_leaves_a_whole_copy_or_none` in `simulation/src/storage.rs` cuts it before and after every call to the disk, with 50 outcomes of what was not synced.
3. `the_last_copies_stay_even_if_they_are_bad`, beside the first.
4. `a_store_that_lacks_the_latest_epoch_is_not_pruned` in `cluster/src/disk.rs`.
5. `power_may_fail_at_any_step_of_removing_copies_that_differ`, beside the first.
6. `test_a_reference_that_dies_while_it_replaces_another_takes_none_of_its_weights` in `test_lost_epochs.py` kills it at three steps of the removal.
   It found that the new job was written first, so a crash left the old weights under its name. The order is now the other way round.
