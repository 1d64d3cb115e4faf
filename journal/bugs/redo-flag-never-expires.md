# A8: `--redo-lost-epochs` let any later pause throw epochs away

**How it showed.** Long after the command, pausing two holders sent the run back to epoch 0 (`splits/redo_flag_never_expires.py`).

**Cause.** The option was a flag in the assignment's goal, and in a batch job's script.

**Fix.** It is now a `Leave`: the latest epoch when it was given, and the machines that a stall had offered to give up. It covers no
later epoch and no other absent machine. A batch job carries that epoch as `--redo-up-to`, so being requeued renews nothing. A flag in
an older assignment is ignored.

**Test.** `leave_to_go_back_covers_no_later_epoch_and_no_machine_that_the_user_was_not_shown` in `simulation/tests/storage.rs` fails
with the fix taken out (seen), and `test_leave_to_go_back_is_only_for_machines_that_the_user_was_shown` in `test_lost_epochs.py` on the
unfixed build (seen). The batch job is tested by its arguments only, not under Slurm.

**Cost.** A user who gives the option before the run has asked for it, while holders are away, must give it again or add `--gone`.

**Tried again.** A redo that lost two machines, one after the other, waited for both for ever. Those that the nodes last started without
no longer count. `a_redo_outlives_the_loss_of_one_machine_after_another` in `simulation/tests/waits.rs` fails with that taken out (seen).

**Reviewed.** That test destroys every copy, and the checker's excuse for it, `may_lose_all`, never ended. It now ends once the saved epoch
has its copies again, and until then the initial epoch must keep its own. `a_redo_outlives_a_second_fault_at_any_time` broke nothing.
