# N31: Epochs were saved for 5 s while the log still ended in a witness's stall

**How it showed.** In the audit with seed 840016 under Slurm, a spare took the slot of the batch script's host. Twelve epochs were saved and given to clients
before Slurm ended the job, and no `resumed` came before them. It is a sibling of [N23](slurm-batch-host-lost-untold.md).

**Cause.** A witness looked every 3 s, and each look waited another 3 s for the host that had been replaced.

**Fix.** It looks at once when it hears of the first epoch after a pause. A look, like `status`, waits for no machine without a slot once all that have one are well led.

**Tests.** `it_looks_at_once_when_saving_begins_again_without_the_command` in `witness.rs`, and `announced_agents_without_a_slot_are_awaited_only_if_a_worker_is_amiss`
in `roll_call.rs`. Neither can be built without the fix.

**Cost.** One more look for each pause.

**Tried again.** A look that had begun while the nodes were starting still delayed `resumed` by up to 3 s. It is no longer awaited (`a_look_that_is_under_way_does_not_delay_the_end_of_a_stall`).
