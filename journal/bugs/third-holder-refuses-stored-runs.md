# A stored run was refused for want of room for third holders

**Found by** the testing of the fix for [learned embeddings](embeddings-lost-with-ring-partners.md).

**How it showed.** A run of f70ca5ab with learned embeddings had only just fitted a disk that its machines shared. Planned anew, it was refused.

**Cause.** Plans count third copies, which that run had never needed. They really take that room, so not to count them would end in a full disk.

**Fix.** A run records whether it was begun with third holders. One that was not is searched for under the earlier count, and its plan then gets as many as fit: of all kept epochs, of the latest and the best, or only where no embeddings are spread.
The coordinator makes no others, `verify` asks for no others, and `train` warns of what is left out. Each later `train` looks again. A new run is refused as before.

**Cost.** Such a run does not outlive every pair of machines, and is told so.

**Test.** `a_run_of_an_earlier_release_gets_the_third_holders_that_fit_and_a_new_one_needs_all` in `crates/planner/tests/planning.rs`, and `no_third_copy_is_made_that_the_plan_has_no_room_for` in `crates/simulation/tests/keeping.rs`.
