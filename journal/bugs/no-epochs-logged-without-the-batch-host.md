# Under Slurm, no epochs were logged while the batch host was away

**Found by** the audit under Slurm, with seed 4910005.

**How it showed.** The log and the terminal were silent for 42 and 47 s, though the other machines trained on. A batch host that was only cut off logged a stall
that nobody ended.

**Cause.** Other machines logged only stalls of their own, and the ends of those.

**Fix.** A machine that has not heard the command for 5 s also logs the epochs that `status` would give, every 3 s. It ends the command's stall once it has seen an
epoch saved between two of its turns. The command passes over epochs that a witness has logged, and the login machine shows all witnesses' lines.
The audit no longer forgives 60 s without them.

**Cost.** While the command is silent, machines write to the shared folder every 3 s.

**Test.** `tests/schedulers/test_slurm_batch_host.py::test_epochs_are_logged_without_the_command`, and `an_epoch_that_a_witness_has_logged_is_not_logged_again_and_delays_no_stall`.

**What failed.** At first a witness's last epoch could take the place of another's stall, which then waited a whole turn. The stall now goes after such lines.
And a thawed command whose lines had all been logged wrote an empty one, which is no JSON.

A command that was cut off still logged a stall first. That has [its own fix](cut-off-train-tells-a-stall.md#under-slurm).
