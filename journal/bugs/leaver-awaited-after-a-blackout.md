# A machine that had left with notice was waited for after a blackout

**Found by** the testing of clients' histories.

**How it showed.** A detached run finished, a machine was replaced with notice, and the rest later lost power. `status` and `export` then failed until `stratum train` was run, as that machine might know of later epochs.
A blackout during a check of `recompute_every`, and a notice soon after it, stopped the training likewise.

**Cause.** etcd learnt that a machine had departed only while nodes trained. And during a pass the coordinator never settled which epoch was the latest, though it heard every machine.

**Fix.** A machine that has left with notice is recorded as departed also in a stall or a finished run, once the latest epoch and its record are on enough others. The coordinator of a pass knows the latest epoch once it has read every machine, and waits for none.

**Test.** `a_machine_that_left_while_no_nodes_trained_is_not_waited_for_after_a_blackout` in `crates/simulation/tests/keeping.rs`, which fails without the fix (seen).
