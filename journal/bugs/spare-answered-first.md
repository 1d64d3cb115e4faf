# N6: The latest epoch went back by one after a spare had answered first

**How it showed.** While a node crawled, an epoch was committed 2 s before it was announced. A few calls gave it as the latest, and later ones gave the epoch before.

**Cause.** Read from the code, which fits the records. Where no nodes run, a reader counts a committed epoch as saved. It judged after each answer and kept the highest result.
If a spare answered first, no nodes seemed to run, and the workers' answers could not take that back. The rule for a coordinator that is cut off (`last_word`) is unchanged.

**Fix.** Only a declared epoch is kept from one judgement to the next. A reader that would give an epoch that is merely committed first waits for the machines that have yet to answer.

**Test.** `a_spare_that_answers_first_does_not_make_a_committed_epoch_the_latest` and `a_committed_epoch_is_not_taken_while_answers_are_awaited` in `roll_call.rs`.
Both fail with the old judgement (seen). A short audit with clients then held (triplets 71107, 10 faults, two of them crawls), which is too little to prove the race gone.

**Cost.** Such a reader may wait up to 3 s for a silent machine, but only while the coordinator says that nodes run.

**The rest.** A reader that cannot reach the coordinator, or reaches only spares, must take the committed epoch, as it may have been announced. If it was not, a later
reader that reached them gave the one before. Reading the rule again showed three siblings: a new coordinator was believed although the old one's machine was silent, a reader
beside `train` never took the committed epoch, and the base of a running generation did not count.

Two simpler rules were worked through and dropped. If all readers took committed epochs, `status` would give an epoch whose record is on one disk. If all refused
instead, so would `export` for as long as the coordinator's machine is away.

**Its fix** is that of any register that is read by quorum: the reader writes back. Before it gives an epoch that is not declared, it has `copies` agents remember it
(`Query::Give`), and every later reader hears one of them. If it reaches too few, it refuses. The coordinator knows nothing of this, so saving is unchanged.

**Its tests.** `no_answer_goes_back_whichever_machines_two_calls_reach` tries every two sets of machines in six states. `an_answer_given_without_the_coordinator_stands_when_it_is_back`
now makes whole calls. `test_an_epoch_that_was_given_while_a_machine_was_away_stands_when_it_is_back` does it with processes, and fails without the fix (seen),
though at its first step, where a new coordinator is believed.

**Its cost.** The first such reader waits 1.5 to 3 s. One machine of a pair whose other is cut off in that instant refuses, until its nodes stop or the other is back.

**Where it ends.** The agents remember in memory, and the survivor of a pair answers alone once its nodes have stopped. So an answer can still be one too low for a moment if a second
fault meets the same undeclared epoch: a blackout before any disk has its record, or a node's crash on one side of a pair that is cut in two.

**Found by that test.** `export` called such an epoch corrupt, as no disk had its record yet. Agents now give the records that they have not synced with their heartbeat.

**Tried again.** Read for siblings, and B5 to B8 were run on the merged code. Nothing broke. The test of every two sets of machines would have passed had all calls refused,
and now wants an answer from all machines but one.

**Tried again.** A newcomer that hears the coordinator was believed alone, though it learns what is declared long before it has the newest records. It could give the declared epoch after
others had given the committed one. It now counts as led only once it has the declared epoch's record (`a_newcomer_that_hears_the_coordinator_is_not_believed_until_it_has_the_records`, seen to fail before).
