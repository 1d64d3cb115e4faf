# `train` on a failed run got the old failure, with no new try

**Found by** the testing of the last changes to the cluster.

**How it showed.** A detached run failed. After a blackout, one machine stayed away. `stratum train` then ended with the old reason, though no node had been tried again. Typed once more, it trained.

**Cause.** The heartbeat that told of the command also ended the coordinator's wait for the machine. In that same step it asked whether the run was unattended, which it worked out only at the end of each step.

**Fix.** That is worked out first (`crates/protocol/src/coordinator/generation.rs`).

**Cost.** None.

**Test.** `a_train_that_ends_the_wait_for_a_machine_gets_another_try` in the simulation. With a spare, the simulated run did not fail in the first place, so the test has none.
