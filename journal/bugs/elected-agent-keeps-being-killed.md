# An elected machine whose agent kept being killed kept its slot

**Found by** the testing of the fix for [processes that keep being killed](processes-that-keep-being-killed.md).

**How it showed.** The agent of the coordinator's machine was killed whenever it had started. `status` said `training` now and then, and a spare took over only after 94 s.

**Cause.** Each new agent took the leader's key over from the last, and its coordinator began to count the kills anew.

**Fix.** The key says whether it was taken over so. An agent that finds such a key, left by one that lived for under 20 s, removes it and lets the others stand first (`tenure.rs`). Their coordinator lives, and counts.

An earlier trial changed every re-election, and was dropped. This one leaves a single restart as it was, and so a blackout too.

**Cost.** After the second of two quick restarts the coordinator moves, which takes up to half a second, or 2.5 s if no other machine stands. The count begins only then, so `status` says `training` between the first few kills.

**Tests.** `nor_is_the_coordinators_own_machine_spared` in `crates/simulation/tests/relapses.rs`, seen to fail before, and the test after it. On the real programs the coordinator moved at the second kill,
and with kills that let no epoch be saved a spare trained after 26 s.
