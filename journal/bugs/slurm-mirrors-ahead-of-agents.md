# N16: Under Slurm, the run's folder gave a later epoch than the agents did afterwards

**How it showed.** In [the sixth check](../promise-checks.md) (`threads`, seed 92210), the batch script's host lost power. `status` and `export` on the run's folder gave epoch 15.
For 12 s more, 11 calls with `--join` gave 14, with no doubt. Epoch 15 had the reference's bits, and was announced in the end.

**Cause.** Epoch 15 was committed, and the loss stopped the roll call that declares it saved. A command on the folder gives the mirrors' last record, and tells no agent.
One with `--join` gave the declared epoch, as it knew of no such answer. The folder is read so while `train` runs too, so any stall could show it, also with emulated machines.

**Fix.** Where the machines keep their stores in the run's folder, `--join` goes by the same thing: the last record that an agent has synced. If the agents know a later one
that none has synced within 3 s, it cannot know what the folder shows, and says so. Making the folder ask the agents would not do: it may be unable to reach them.

**Test.** `the_agents_give_no_older_epoch_than_their_mirrors` and `a_record_that_is_being_written_may_or_may_not_be_in_the_mirrors` in `archive/roll_call.rs` failed before (seen).
They replace a test under Slurm that did not aim its blow, and was never seen to fail. The seed, with two losses of that host, then held, though its blows are not aimed either.

**Cost.** That refusal, if the shared file system hangs between an epoch's copies and its record. And in such a stall `--join` gives an epoch that is not yet announced, as the folder did.

**The rest.** A coordinator that is cut off as it commits may write the record to its own mirror alone, and the others gave the epoch before until it had a successor.
Two cures were dropped. `--join` could refuse whenever there is no coordinator, which is when `status` is most wanted. Or the folder could ignore a record that one
mirror has, but then `--join` could not tell whether a silent mirror is the second.

**Its fix.** Both readers now read the same files. If no agent has heard a coordinator since the call began, `--join` has one read the mirrors of the silent machines
(`Query::Mirror`), and takes their records too. Emulated machines had the same flaw, and there the command reads that store itself. Saving is unchanged.

**Its tests.** `nor_than_the_mirror_of_a_coordinator_that_is_cut_off`, and `schedulers/test_one_mirror_ahead.py`, which plants such a record under Slurm and
with emulated machines. Both of its cases fail without the fix (seen).

**Its cost.** With a silent machine, `--join` waits up to 1.5 s for word of a coordinator. It refuses if there is none and the mirror cannot be read either.

**Tried again.** A reader fixed what was committed as soon as enough machines had answered. If it could reach the cut-off coordinator too, and that answered last, its record was passed over.
Each machine's first answer now counts. `a_coordinator_that_only_the_reader_reaches_counts_though_it_answers_last` failed before (seen).

**Tried again.** Beside a running `train`, the folder's reader fell back on the log for stores that it could not read in 3 s, so that a hung disk hides no stall. It did so for errors of reading too.
With `train` suspended while its machines went on, `status` gave epoch 3 after 23, with exit code 0. The agents of such stores are now asked what they have synced, within the same 3 s.
`test_stores_that_cannot_be_read_do_not_take_the_answer_back_to_the_log` fails without that (seen).

**Where it ends.** If those agents are silent too, only the log is left, which the same test pins. To refuse then would fail every `status` on a login machine that has a slow file system and no way to the agents.

**Settled.** That refusal was taken after all, as exit code 0 must mean the latest epoch. `status` still prints what it knows, with "at least", and exits with 1.
