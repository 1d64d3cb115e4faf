# A5: Ctrl-C gave silent machines back with the only copies of the best epoch

**How it showed.** `saving/ray_stop_drops_best_epoch.py`.

**Cause.** A machine had 3 s to answer. Older epochs that could not be had were noted, and the machines released all the
same.

**Fix.** A missing epoch is tried for at least 10 s. While a machine that may have it is silent, or has a copy that it cannot
give, all machines are kept and the user is told what to type. `--gone` gives such epochs up. It counts only for the command
that has it, since Ray and Slurm use names again.

**Test.** `test_machines_are_kept_while_one_has_a_kept_epoch_that_it_cannot_give` and
`test_machines_are_kept_for_a_silent_holder_until_the_user_gives_it_up`.
Seen to fail at c4cd5c8.

**Cost.** With an epoch missing, a stop takes 10 to 20 s longer, and machines stay reserved until the next command.

**Tried again.** Under Ray, Ctrl-C still gave the machines back when the silent holder was a former host. See [A3](ray-forgets-restarted-holders.md).
