# A momentum of zero cleared the velocity

**Found by** the testing of traced models.

**How it showed.** Under `CyclicLR(base_momentum=0)`, SGD left torch's path after the first peak.

**Cause.** At zero torch steps by the gradient alone and keeps its velocity, which we overwrote. RMSprop had the same fault. A list of momenta beside a `momentum` of zero had no velocity at all.

**Fix.** Both keep it, and SGD's begins with the first epoch that has any momentum.

**Test.** `tests/oracle/test_true_scores.py::test_a_momentum_of_zero_keeps_the_velocity`.

**Cost.** Such runs change their bits. A trial of four steps need not show that, so a run records the revised rules that its job uses (`model/src/revisions.rs`). One that lacks a name is refused in place, and goes on with `--from`.
