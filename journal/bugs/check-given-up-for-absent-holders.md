# A check was given up while its holders were away for a moment

**Found by** reading the fix of [a lost epoch](lost-epoch-ends-all-checks.md).

**How it showed.** It was not shown on a cluster. That takes all holders of an older epoch to be away while the run trains on.

**Cause.** A base that no heard machine had was taken for lost, after 5 s of silence.

**Fix.** While a machine is away and not named as gone, such a try fails, and the checks stay due for up to 10 minutes. The run trains on. At its end it waits 20 s. So a base that is really lost delays the later checks by that long, once.

**Cost.** Later checks can wait for 10 minutes, and the run's end for 20 s.

**Test.** `a_check_waits_for_its_holders_but_not_for_ever` in `crates/submit/src/checks.rs` tests the decision alone.
