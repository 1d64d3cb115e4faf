# `status` went back after machines that were once named as gone had trained on

**Found by** the testing of the fixes to the cluster.

**How it showed.** `--gone a,b`, and c and d trained on detached. a and b came back, took over at the others' notice, and reached epoch 512. With a and b off and c and d back, `status` gave 383 as the latest.
[The fix for a later command's wait](gone-machine-awaited-again.md) had made it worse: a move to another launcher advised `--redo-lost-epochs`, where it used to name a and b.

**Cause.** Only an attached command or a new plan takes a name off the assignment's list, and readers missed nobody on it.

**Fix.** A reader that hears no coordinator reads the record of the latest epoch. A machine that this names has been back, and is missed like any other (`crates/archive/src/lib.rs`). The collection goes by the same record.

**What is left.** If those that answer left before the returned machines had saved an epoch, no record shows the return, and their epoch still passes for the latest. That is from reading the code, and has no test.

**Cost.** One more question, only in a run with machines named as gone and no coordinator.

**Test.** `test_holders_of_the_latest_epoch_are_missed_though_they_were_once_named_as_gone`. The collection's advice has none.
