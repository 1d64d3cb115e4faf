# A command gave an older epoch just as a pass ended

**Found by** the simulation, in seed 227 of `--commands`, once third copies had changed its timing.

**How it showed.** A pass had stopped the training between the commit of epoch 4 and its announcement, and a command gave 4. As the pass ended, another gave 2.

**Cause.** A reader told a pass from training by the newest assignment that it knew. That was already the run's own again, while the machines still reported the pass's nodes as running.
So it gave the last published epoch, as it does while nodes train.

**Fix.** The coordinator's state says whether it is of a pass.

**Cost.** The coordinator's state has one more field.

**Test.** `a_pass_is_not_taken_for_training_by_a_command_that_knows_the_next_assignment` in `crates/protocol/tests/readers.rs`, and that seed.
