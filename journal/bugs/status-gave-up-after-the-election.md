# `status` gave up just as the election that it had waited for ended

**Found by** continuous integration, in which `test_status_waits_for_the_election_that_a_newcomer_waits_for` failed once.

**How it showed.** With the coordinator's machine lost and a newcomer present, `status` waited some 9 s and then exited with 1: "the latest saved epoch is not known". A call a moment later succeeded.
It did so in 16 of 1,294 calls, in 2 of 72 such losses.

**Cause.** The roll call's patience was 20 s while a newcomer had not caught up, and 3 s otherwise, both counted from the call's start. The newcomer's first word of the new coordinator thus ended the call at once.
If that word told of a commit that the lost coordinator had not passed on, a second machine had to bear it out, whose answer was at most 250 ms away. Third holders had no part in it.

**Fix.** A call that is still in doubt goes on for 3 s after such a wait ends, within the same 9 or 20 s (`Deadline` in `archive/src/roll_call.rs`). `export` and `verify` share the call.

**Cost.** A call that stays in doubt can take up to 3 s longer.

**Test.** `a_call_outlasts_the_election_that_it_has_waited_for` there, and the test above, which is unchanged.
