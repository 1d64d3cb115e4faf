# N6: The latest epoch went back by one after a spare had answered first

**How it showed.** While a node crawled, an epoch was committed 2 s before it was announced. A few calls gave it as the latest, and later ones gave the epoch before.

**Cause.** Read from the code, which fits the records. Where no nodes run, a reader counts a committed epoch as saved. It judged after each answer and kept the highest result.
If a spare answered first, no nodes seemed to run, and the workers' answers could not take that back. The rule for a coordinator that is cut off (`last_word`) is unchanged.

**Fix.** Only a declared epoch is kept from one judgement to the next. A reader that would give an epoch that is merely committed first waits for the machines that have yet to answer.

**Test.** `a_spare_that_answers_first_does_not_make_a_committed_epoch_the_latest` and `a_committed_epoch_is_not_taken_while_answers_are_awaited` in `roll_call.rs`.
Both fail with the old judgement (seen). A short audit with clients then held (triplets 71107, 10 faults, two of them crawls), which is too little to prove the race gone.

**Cost.** Such a reader may wait up to 3 s for a silent machine, but only while the coordinator says that nodes run.

**Still open.** A reader that cannot reach the coordinator, or reaches only spares, must take the committed epoch, as it may have been announced. If it was not, a later reader that reaches them gives
the one before, until it is. No fix was tried: the first reader would have to refuse, or all would have to take committed epochs, and either changes what `status` says in a stall.
`an_answer_given_without_the_coordinator_stands_when_it_is_back` is expected to fail.
